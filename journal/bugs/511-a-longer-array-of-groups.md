# `min` and `max` of doubles failed in windows

For half an hour, and in no release, a window's `min` or `max` of doubles or decimals could fail with an internal error. A window hands its accumulator one array of groups for all its batches, and the new loop for extremes went by that array's length.
Three differential tests showed it: `RandomJoinsTest`, `RepeatedQueriesTest` and `TpcdsTest`. The loop now goes by the batch, and `Accumulator` states the rule.
