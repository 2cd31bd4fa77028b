# Buckets differed from OpenSearch's

**Found by** a model's independent test of searches, as leads. Each was then staged beside OpenSearch 3.9.

| how it showed | cause | fix |
| --- | --- | --- |
| Ordered by a falling `min` or a rising `max`, a bucket without values came last, and so other buckets were shown. | OpenSearch takes those figures for infinite. | It comes first there. |
| Ordered by `_key`, 10.0.0.1 came before 9.0.0.1. | An `ip` is kept as text. | Its groups are padded for the sort. |
| On Lord Howe Island, two hourly buckets overlapped. | Half an hour after a change, the hour's start lay before it. | The start is truncated again, for minutes too. |

`case_insensitive` beyond ASCII on a `wildcard` field gave OpenSearch's answers, and is no bug.

**Test.** `SearchMeanings.all`.

## Empty numbers, spellings and fixed intervals (rest of 106)

| how it showed | cause | fix |
| --- | --- | --- |
| `""` in a number was missing, so `must_not` of its `null_value` deleted it. | Only a JSON `null` took that value. | A new option of the field, from wire level 8, so that replicas and replays agree. |
| Under `"coerce": false`, `"null_value": "1"` got 400, or was ignored beside `ignore_malformed`. | It was read as a document's value. | With that option it is always coerced. |
| Aggregations counted an address's spellings apart, and broke ties by text. | They grouped by the text. | They group by all eight groups in hexadecimal, and show the shortest spelling. A new function would have been shorter than that SQL, but nodes that are not yet upgraded would lack it. |
| A `fixed_interval` differed around a change of half an hour, or one at 02:45. | `Zone.bin` gave starts that the clocks never showed. | A bin begins when they show or skip its start. Empty buckets now use the same code. |

1,475 histograms around changes of the clocks in 17 zones then went to both systems. Three differed: calendar hours before 1970, as in the lead about Kolkata, and minutes in Monrovia. Those are mended.
For 25, all at Kwajalein's step of 23 hours in 1969, OpenSearch gave no buckets at all. That was not traced.

**Tests.** `SearchMeanings.all`, and `MappingJsonTest` for fields of earlier builds.

**Cost.** Aggregations of an `ip` compute their keys, which was not timed. `date_bin` with a zone changes near such changes of the clocks.

**Left.** A field that was mapped below level 8 keeps what its manual promised, since its segments and its log were written so. Its mapping and its restored copies say `"empty_takes_null_value": false`.
`finish-upgrade` does not migrate it. That would change the values of unchanged rows, at named cuts too, and replicas would read the whole column from the sources for good.
