# What changes between two sets of replicas and sixteen

## The problem

[An eighth of Harborline](an-eighth-with-replicas.md) ran on two sets of three machines, and the whole has sixteen. There was to be one try at the whole. So each query of the mix was followed through the code as it would run there,
for whatever grows with the workers, or with workers times origin shards. b6c57f5b has the code as it was.

Most of what follows was **found by reading and arithmetic**, and shown by a simulation or a test of plans.

## What grew

| what | on two sets | on sixteen | now |
| --- | --- | --- | --- |
| tags of a `spend`: each slice of origin shards had its own for the 50 categories | 800 | 3,200, so 51,000 partial sums | 50 and 800 |
| pairs of tags of a `threeway` | 1,024 | 4,096 | 8 |
| copies of the numbers to fetch for `buyer`, `latest` and `top` | 2 | 16 | each node gets its own |
| bitmaps of the largest `idle`, into one link | 0.8 MB | 6.7 MB | 1.7 into the coordinator, and 1.3 into each relay |
| joins in which some worker must ask what a new number spells | many | nearly all | none, if a worker gets four joins a second |
| shards renumbered a second, once all are worn | 0.6 | 5 | 0.3 |
| the estimate of a buyer's orders, where the sample has none | 81,000 | 650,000, which divided each `buyer` among two nodes | 31,000 |

**Shared tags.** The coordinator must not open a set, so it puts a map of some 50 bytes before each one's codes. Rewriting the codes would cost 3 ms for a million keys in no useful order. Having origins list their values in one order
fails whenever a slice lacks a rare one. Values are compared boxed, since the hash tables of operators take the two zeros of a double for one.

**Keys that come with their numbers.** Suppliers get about 200 new numbers a second, and a join waited for its slowest worker's question. That question also queued behind any permutation of 4 MB, and waited 100 ms for a silent origin.
Polling would take 3,800 calls a second. A set instead carries the keys of the last quarter to half second, about 2 kB in all. The digest checks them like any others.

**Turns.** The limit on renumbering was each node's, and 48 nodes made it 48 times as high, while every worker has to rewrite every slab. A turn by the wall clock needs shards of equal size, and the index's count of them.
So shard *n* simply waits *n* times what a shard takes. Time without joins does not count. It first did, and with a join every 20 s a worker then missed several epochs' notice, and went by text again and again.
A join also waits for up to 16 permutations, where it waited for one.

When all filters moved from `country` to `employees`, on one node with 8 real-size shards, the 64 shards took 165 s to follow, and no join was declined. Sets fell from 1,392 kB to 39, and a `spend` from 70 ms to 10. Those by `country` rose from 107 kB to 1,438.

**Relays by bytes.** Four relays send seven copies in a row where the coordinator sent sixteen. They are used above 4 MB in all. The eighth's machines sent 300 MB/s, at which that takes 14 ms. The figure has not been fitted.

## Choosing replicas

- **One node reads a whole set.** The selector took a scan's cost to be by the shard, so it gave a set's two groups to two replicas, which each walked the same slabs.
- **Short scans go to one node of a set.** On the eighth, each stage of `latest` asked all six nodes to save a few milliseconds. That would be all 48, so a second node of a set is priced by the number of sets.
- **A task is overdue by its siblings.** One shape of `spend` varies fifty-fold with its constants. Against the shape's usual time, all sixteen tasks of a heavy one were overdue together, and a light one waited long for a paused node.
  With eight tasks or more, none is overdue until half have answered, and then between 1.5 and 2.5 times their median. A node that leaves a probe unanswered is still left at once. In simulation that costs under 100 ms.
- **A node without its index is passed over** for five seconds. It used to send a join of under 20,000 keys back to be run by text. The second round of `top` has 576 keys, so one cold node would have sent whole queries of 600,000 that way.
  It also did so whenever both its twins were late with a probe. And as a coordinator it did not ask them to locate keys.

## A buyer's orders

The commonest buyer has 7.7 million orders, and is asked for most. By the workload's distributions, **0.3% of the mix returns over 77,000 rows, and 0.7% over 15,000.** A coordinator took about 2.3 µs a row, so those of over 50,000 or so
use nearly half of the 1% that may be slow, whatever else is done.

- Locating held a lock that every join with a new number needs, for about 1 µs a key. It takes it for 2,048 keys at a time, and looks them up on idle cores.
- Above 500,000 rows the join is divided, and a task did not know which index was the largest. So the very largest went by text.
- One query took 16 s, to build the `domain` codes of every segment in which it found a row. That is the likely cause of the eighth's p99 of 830 ms. Few rows are now read from the segment.
- **Not built:** leaving the key out of what origins send back, for about a tenth. Dividing smaller joins among nodes would move the limit to some 150,000 rows, but estimates are too coarse for that.

## One shard that declines

On the eighth, a `latest` now and then took 12 to 18 s, and held up all others. One shard had declined the numbers that a join index gave it. So 96 keys went as text to all 64, and each read its whole column into a dictionary.
Such a shard now finds the keys in its own numbering, and the others' answers stand. Reading all its keys for each query overloaded the eighth again, so it keeps their hashes for a while. A replica also logs what it lacked.

- One collapse came straight after six idle minutes. The logs suggest that a shard had been renumbered just as the joins ended, and had dropped the epoch in which every worker's slab still lay. A large shard keeps it until the new one has been in use for a minute.
- That log line then showed **a replica whose numbers spelled other keys than its twins'.** Since 6ff1fdb1, a segment gave many keywords through one buffer, and a tail kept that buffer. It served only the keys that straddle a block of 32 kB, so a first test of 20 keys passed.
  Such a key that was flushed before it was followed became another, and the next epoch copied that: in one replica of 192. That can give wrong answers. The tail copies its keys. No test had flushed between a write and the next scan of its key.
- Three declines that came while that set was sorting a new epoch may have had the same cause. That was not shown.
- A large join that is declined tries again, for 3 s at 250 million rows a node, before it takes 100 s by text.
- Scans that waited for another's build of a column kept their cores, so sixteen of them could stop a node. They give them up.

## What was timed

`standard` on ten nodes with one copy, 300 joins and 20,000 writes a second, on 32 quiet cores, three runs each, before and after e469ba25. That commit has the shared tags, the keys that come with their numbers, and each node's own numbers to fetch.

| | busy cores | p50 ms | p99 ms |
| --- | --- | --- | --- |
| before | 14.4 to 15.4 | 12.3 to 13.3 | 41 to 45 |
| after | 14.3 to 14.8 | 12.1 to 12.7 | 40 to 65 |

**It shows no gain.** There a set has a few dozen keys and a round trip costs little. None of these changes has been timed by itself at the size that it is for.

## Other joins

A join on several columns goes by the numbers of one that is nearly unique, and tests the others. Full joins, and outer or anti joins that keep the larger side with nothing to drive them, still go by keys: they need every row, and rows with a NULL key are in no slab.

An export selects its next part while it gives the rows of the last. With 8 real-size shards on five shared cores that took it from 1.1 to 1.2 million rows a second to 1.2 to 1.4, which is within the noise.
There it fetches a name for every row, and nearly half its CPU is the origins'. The aim of 3 million is not met.

On 256 nodes of one core, with 47,000 orders a set against 60,000 suppliers, join indices cost more than they saved: a p99 of 108 ms against 82. More than 16 workers that each have fewer rows than a small origin therefore get its keys as they are.

## Wrong guesses

- That some coordinator's sample would by chance take the suppliers' key for a repeated one. `RealSizePlansTest` plans the mix with 48 samples, and none does.
- That `buyer_id = 7` would ask for a projection of its own. It is too cheap to.
- That 27 nodes on five cores could show a time. They were several times overloaded, and showed only that all 1,786 answers were right through a pause and a kill.

