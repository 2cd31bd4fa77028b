# "Delete March in New York" deleted February

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** The parser of `2024-03` was missing from `DateFormats.formatters`, so `DateText` treated the text as milliseconds, which have no zone.

**Fix.** It is listed. An aggregation's `missing` had ignored `format` and `time_zone` too, and a sort's took milliseconds for a year.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** Nothing known.
