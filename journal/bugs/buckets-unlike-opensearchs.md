# Buckets differed from OpenSearch's

**Found by** a model's independent test of searches, as leads. Each was then staged beside OpenSearch 3.9.

| how it showed | cause | fix |
| --- | --- | --- |
| Ordered by a falling `min` or a rising `max`, a bucket without values came last, and so other buckets were shown. | OpenSearch takes those figures for infinite. | It comes first there. |
| Ordered by `_key`, 10.0.0.1 came before 9.0.0.1. | An `ip` is kept as text. | Its groups are padded for the sort. |
| On Lord Howe Island, two hourly buckets overlapped. | Half an hour after a change, the hour's start lay before it. | In zones with such a change since 1970, the start is truncated again. |

`case_insensitive` beyond ASCII on a `wildcard` field gave OpenSearch's answers, and is no bug.

**Test.** `SearchMeanings.all`.

**Left,** in `SearchMeanings.unlike`. `""` in a number is missing, where OpenSearch gives it the `null_value`. To change that takes a new option of the field, so that replicas and replays agree. A `fixed_interval` still differs around a change of half an hour. Addresses are counted by their spelling, and ties between them are ordered as text.
