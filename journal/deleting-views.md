# Deleting the views

## The problem

[Views](reuse-across-cuts.md) kept the answers to repeated queries, and patched them from cut to cut. They were built when a join on `large` took 90 CPU-ms, which they cut to 9 to 14. The join index has since made
the full run cheap. They were 3,300 lines, a kind of scan of their own, up to 16% of the heap, and five of the scripts that end a node or break a limit. So they had to win clearly on shards of real size, or go.

## What was measured

`slice` at b6c57f5b: 33 million orders in 4 shards and 3.75 million suppliers, on two untrained nodes with heaps of 24 GB that shared 24 quiet cores. 200 dashboards repeated, at 300 joins and 20,000 writes a second.
Each row is 15 s, in this order on one cluster. The views had 35 s to be built before the first row with them, and 15 s before the second. These answers were not replayed.

| `cutline.cache` | p50, ms | p99, ms | cores |
| --- | ---: | ---: | ---: |
| off | 9.9 | 57 | 5.7 |
| on | 8.6 | 92 | 4.9 |
| off | 10.3 | 66 | 6.1 |
| on | 9.2 | 110 | 5.4 |

They save a tenth of the median and an eighth of the CPU, and p99 is worse by over half. One node gave 1,205 answers from views and declined 437, where some 24,000 queries were asked of the two: most are too light to be worth a patch.
`slice` flatters views, since its key sets are a sixteenth of the real ones, and a view keeps its selective side.

## The choice

They are deleted, with the scans of changes that fed them. b6c57f5b has the code.

What is lost, and was not timed: a heavy query that no join index serves, repeated on indices with few writes. The whole size, where a join takes far more CPU than here, was not timed with views either.
