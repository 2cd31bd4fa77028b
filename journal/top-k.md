# The first rows of a join

## The problem

`latest` asks for the 100 newest orders of some suppliers. Its answer is the same size on every profile, but its cost was not.
On 6be2ca6 it took about 8 CPU-ms on `standard`, 60 on `large` and 400 on `slice`, as the nodes' CPU above that of the writes.
Every matching supplier went to the coordinator with its name and id, then out to each node, which looked up its key. In the
profile of `large`, encoding and decoding that text was 28% and the look-up 23%. The orders themselves were a fifth.

The machines and the method are those of [real-size shards](real-size.md). Raw figures are in `results/real-size.txt`.

## The options

Let a share *p* of *S* suppliers match, and *k* rows be wanted.

| way | costs | built |
| --- | --- | --- |
| the suppliers drive | *pS* rows out and back, and as many look-ups on each node | it existed |
| the same, but names are fetched last | still *pS* keys as text, and their look-ups | no |
| the best orders drive | about 3*k/p* orders travel. Nothing depends on *S* | yes |
| the suppliers send hashes; the best orders that pass a filter of those drive | *pS* hashes, *k/p* tests on each node, and a third round trip | yes |

The third alone was the obvious idea, but at *p* = 1% it ships 30,000 orders to find 100. By our estimate it would have left
`large` about where it was. The fourth keeps the term in *S* and makes it, by our estimate, fifteen times cheaper, since a hash needs no
text, no table and no look-up. Both fetch the wide columns last, as a side effect.

## What we built

They are one mechanism, the **shortlist**. The sorted scan is replaced by its own best *n* rows, sifted or not, and the planner
plans that join as it would any other. `Lineage` finds the scan, and allows only plans in which each row stems from one of its
rows: through filters, projections, inner joins, and the left of left, semi and anti joins.

The result is right if the scan had fewer than *n* rows to give, or if the *k*-th joined row sorts strictly before the last of
the shortlist. If not, the next try runs, eight times as long or sifted, and at last the whole join. All are at the same cut.
Tries are planned only while their estimated costs add up to less than the whole join's.

## Measurements

One build switched the shortlist on and off every ten seconds, beside the writes (57a1679 with that switch). CPU-ms of query
threads for `latest`, one figure for each window:

| profile | on | off |
| --- | --- | --- |
| `standard` | 7.7, 8.1, 7.9, 8.0 | 7.7, 7.2, 7.7 |
| `large` | 21.4, 20.0, 20.4, 20.2 | 40.1, 42.8, 43.1 |
| `slice` (60 queries a window) | 50.5, 32.7, 33.9 | 242, 185, 249, 180 |

It still lost a little on `standard`, so 8011dc5 raised the price of a shard, and by the model it should now seldom be chosen there.

Other queries on `large`, with no writes. Median milliseconds of three to seven runs, and the same rows either way:

| orders joined to | on | off |
| --- | --- | --- |
| all suppliers, newest 100 | 24 | 940 |
| the same as a left join | 25 | 1,421 |
| 20,000 suppliers, oldest 100 | 45 | 83 |
| the same, by amount, which the order of storage says nothing of | 112 | 123 |
| the same, newest 100 that are disputed | 50 | 74 |
| German suppliers rated 3 or more, newest 5,000 | 129 | 194 |
| German suppliers, by their rating, so with thousands of ties | 427 | 506 |
| 20,000 suppliers, on a condition that no pair meets, so every try fails | **1,185** | 792 |

## Wrong guesses

**That only keys and rows cost anything.** The first version (656c07c) made `latest` on `standard` slower, by two thirds in one
pair of profiles. The whole join reads a few projections there. A shortlist looks into some 2,400 segments and tails, at several
cache misses each, before it reads a row. The cost model now charges for each shard.

**That a filter means a heavy scan.** Workers cut any scan with a filter into a slice for each core, and each slice had to find its
own best rows. A sorted, sifted scan now has one queue for all of a node's shards.

**That testing a row against a filter is cheap.** It is a miss in the dictionary's hashes and another in the filter, and was a third
of `latest` on `slice`. Taking 64 rows at a time halved that share.

## Tests

`RandomPlansTest` compares 1,600 sorted joins of every kind with nested loops, and `ShortlistTest` covers ties and failed tries. We
planted four bugs, in a run of 2,400: a shortlist on the right of a left join, a filter on the preserved side of one, a filter where NULL
matches NULL, and accepting a tie with the last row. Each was caught.

## The first keys by a total, in one scan

At real size [two rounds in three](the-whole-by-classes.md) wait for the last of sixteen nodes, and `top` took four: classes, bounds, the candidates' rows, and their exact join.
Rows are spread by a hash, so the first keys are among the largest on every worker, and their bounds are then their totals. The bounds now also count who named each key, and [`WholeTotals`](../exec/src/main/java/io/cutline/exec/coordinator/WholeTotals.java) takes those that all did.
If they do not prove the answer, the other rounds follow as before, at the same cut. It serves joins by classes whose groups hold only the key and one sum or count. No message changed.

`slice` ran on four nodes without replicas, with each of its 50 categories once:

| limit | answered by two scans and 8 requests | by four and 16, as all were before |
| --- | ---: | ---: |
| 5 | 50 | 0 |
| 10 | 43 | 7 |
| 20, as in `top` | 17 | 33 |

With a limit of 5 the median was 9.5 ms, against 15.3 for the same query with a `count(*)` beside the sum, which takes the four rounds. Those ran in turn, 100 times each, without writes on a very busy machine.
All 450 answers of the three limits agreed with that query's. A run beside writes was stopped before its answers had been checked.

**The real size was not run.** Drawing the workload's distributions gave 12 of 40 for `slice` at a limit of 20, and 20 of 20 for sixteen sets of the whole, where the twentieth key has about 500 rows on each.
Among hundreds of workers it has under 20 on each, so one will nearly always leave it out, and we expect no gain.

**The trap:** a worker whose sums were all negative sent nothing, not even its threshold, so the others seemed to be all. It now always sends one. `FirstKeysTest` fails without that, and if a key may lack one worker.

The other rounds stay. The first is the selective side's filter at the cut, which the design demands. `latest` fetches names from every shard, since any may have gained a supplier with one of its keys.

## What is left

- A sort by text or a boolean gets no shortlist, since scans cannot stop early on those.
- The estimates know nothing of ties. If a tenth of an index ties on the first key, an unsifted try reads all of that tenth, which
  the whole join might have filtered by key. We did not measure that case with a selective other side.
- Each node finds *n* rows of its own, though it holds only a part of the best *n*.
- The prices were set by hand from a few profiles, on one kind of machine.
