# Scanning the join index for less

## The problem

On [an eighth of the real size](an-eighth-with-replicas.md) a node of 8 cores was full at 92 joins a second. Slabs had 68% of its samples: 26% tested each row's shard, and 16% read unmerged rows.
The aim was 15 to 20 CPU-ms for a worker's part of the mean join, and under 100 ms on 8 cores for the heaviest.

## The roofline

On a core of the busy machine a miss that overlaps others took 8 to 11 ns, and a line read in order 3. To find one row of a mask and add its packed value took 2.5 ns, though all of it was in the cache.
By estimate, a mean `spend` touches 550,000 lines and sums 1.3 million rows. That makes a floor of about 9 ms for this layout, before its set is opened.

## What was measured

CPU-ms on one thread of a quiet machine, for 286 million orders after an hour of supplier changes. Each is the median of three runs of [`JoinIndexBenchmark`](../joinindex/src/test/java/io/cutline/joinindex/build/JoinIndexBenchmark.java),
in turn with b6c57f5b and with only this entry's changes on top of that. Three JVMs ran side by side. Answers were checked, but for `idle` as two tasks before. Runs differed by up to a seventh, and by more for the newest rows.
**Before, a join ended with batches of rows that operators had yet to take. After, it ends with totals or a bitmap.** The benchmark takes all of `top`'s groups, where a node leaves nearly all out.

| before, after | `spend` | `top` | `threeway` | `idle` | `search` | newest 100 | `export` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ten minutes of writes unmerged | 30, **19** | 13, 15 | 45, 44 | 40, **24** | 8.7, **6.9** | 5.7, 5.0 | 112, 104 |
| the heaviest of those | 97, **55** | 17, 18 | 150, 151 | 98, **47** | 12, 9 | | |
| ten times as many unmerged | 45, **28** | 28, **18** | 68, 59 | 60, **40** | 17, **7.1** | 22, **12** | 120, 113 |
| two tasks together, for a third of the shards and the rest | 108, **51** | 50, **27** | 128, **77** | 158, **68** | 18, 15 | | 236, 195 |
| in no useful order | 152, 128 | 69, 58 | 400, 380 | 172, 126 | 9.2, 7.9 | 60, 50 | 226, 219 |

By the mix's shares the first line is 11.6 CPU-ms a join, without `buyer`. On the eighth's machines, alone and before any supplier changes, the scan of orders took 24 ms for the heaviest `spend`, 42 for `threeway` and 32 for `idle`.
At 300 joins a second there, slabs had 28% of two nodes' samples.

## The changes

Only the lines above tell them apart: the third shows the chains, and the fourth the test of shards. The rest were not timed singly.

| change | why so |
| --- | --- |
| The index counts and sums by masks ([`Totaller`](../shard/src/main/java/io/cutline/shard/join/Totaller.java)) | A row was listed, tagged, read, copied to a batch and grouped. A morsel's totals are all or nothing, so on an overflow or with too many groups its rows simply go to the operators. Doubles, extremes and groups by stored columns always do |
| For the first groups by a sum it leaves out those under the threshold | The floor is the threshold divided by the most places that share a key |
| `EXISTS` sets bits | One addition carries any passing row to its slot's last, and two bit operations make that a mask of keys |
| Tails are chained by slot | Every scan passed over every unmerged row, however few its keys. A sorted index would leave a remainder to pass over. Chains take 12 to 24 bytes a row |
| A row's shard is tested after the conditions, by a bitmap | A bitmap of rows for each subset would take 31 MB, and planes of the shards 160. Two tasks still walk the slabs twice, so a join should take all of a set's shards from one node |
| A reader is settled by the newest of 30 rounds that it has passed | A cut more than two seconds old, as in a failover, went through every mark of every ended row |
| A long join calls for helpers again each millisecond | It took only the cores that were idle when it began |

## Joins by keys beside a join index

A scan with a Bloom filter read the shards' parts, and built their columns again. It tests the filter on the keys that the index knows instead, and reads those keys' rows.

Slabs give rows in no order, so a result must fit in a page. The filter's blocks are therefore divided into batches, which cursors count. A replica with no index would scan its parts once for each batch, so parts are read for all the remaining batches at once.
A scan that another coordinator may resume is not divided, since that one might have another filter.

A million keys against 8 shards took the worker 2.6 CPU-s, of which 58% was five passes over 60 million hashes. **That is still over a hundred times a join by numbers,** and no quicker than parts whose columns are cached. It only spares building those.

The first version kept a bit for every known key for each batch, and did not charge for the keys that it sought: by estimate 100 to 350 MB a join, outside the pool. It keeps only the ids that pass, and charges for the rest.

A key with more rows than a page was also read from the parts. A run has one key's rows in the order of their sequence numbers, so [`KeyInOrder`](../joinindex/src/main/java/io/cutline/joinindex/scan/KeyInOrder.java) pages through it.

## Other schemas

`rides`, `helpdesk` and `bank` each ran once on a shard of the real size, at 40 joins and 2,000 writes a second on five cores that the generator shared. Their p99 was 33, 34 and 82 ms, the last beside a compiler, and all 300 checked answers were right.
Untrained, `bank` refused 231 joins while it warmed up. **They were not compared with b6c57f5b.** We expect little gain, since their joins mostly have few keys, sum doubles or group by stored columns.

## What failed

- **`threeway` gained nothing in the benchmark.** Its look-up was cut from five passes to one. Then a sieve cleared two thirds of the rows from the masks before they were listed (88443a29). Switched in one JVM at a quarter of the size, that gave 14.9 ms against 14.9, and 14.2 against 14.7.
  Reading the buyers' homes and the amounts is the largest part, and neither change reads fewer lines.
- Raw addresses made the sum a fifth quicker, and the planes slower. The checks stay.
- We guessed that giving totals would halve `spend`. The profile was flat before, and is flat after.

## Left open

- By estimate, keys that have drifted make two fifths of a `spend`'s masks. Finding aliases' homes was a fifth of a worker with 8 shards.
- A Bloom filter's batch that overflows a page in one shard falls back on the parts, as does a sorted scan.
- A list on a keyword whose dictionary is full decodes every keyword of every segment.

## One worker at the real size

What one worker spends on 286 million orders, an hour of writes after the suppliers were numbered, from opening the sets to giving totals. It is the median of three runs on one thread of a quiet machine, with every answer checked.
The program is [`JoinIndexBenchmark`](../joinindex/src/test/java/io/cutline/joinindex/build/JoinIndexBenchmark.java), with `-Dqueries=16`, or 6 for the last line.

| CPU-ms | `spend` | `top` | `threeway` | `idle` | `search` | the newest 100 rows |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| mean, most | 19, 55 | 15, 18 | 44, 151 | 24, 47 | 7, 9 | 5 |
| mean in no useful order | 128 | 58 | 380 | 126 | 8 | 50 |
