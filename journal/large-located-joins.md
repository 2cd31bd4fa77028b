# A buyer with a million orders, and an export of suppliers with none

## The problem

`buyer` took 8 to 10 µs a row on [an eighth](an-eighth-with-replicas.md), and the whole has eight times the rows. By the workload's distributions its mean answer has 12,000 rows, and the largest 3.8 million.

| rows | 7,000 | 30,000 | 100,000 | 500,000 |
| --- | --- | --- | --- | --- |
| share of the mix that has more | 0.96% | 0.48% | 0.25% | 0.09% |

So buyers cannot set p99 alone. But at that speed they use half of the 1% that may take over 250 ms.

## The roofline

By count, a row is about 18 cache misses: six for the order, four to find its key's number, five for the supplier, and three to join and send it. That is 0.5 µs if all overlap, and 2 to 6 if none does.
It took 4 CPU-µs for the largest buyer of `slice`, and 15 for one of 2,500 rows, where checked blocks of 512 bytes and read-ahead took over a quarter. The profile was flat. **The CPU is still far from the first figure,** and we went for more nodes instead.

## What changed

`slice` on two nodes that shared six busy cores, before with 10d010e9 trained and after untrained. Each is the median of 30 queries through `psql`.

| rows | before: ms, CPU-ms | after |
| --- | --- | --- |
| 137,000 | 277, 588 | **168,** 568 |
| 16,000 | 65, 138 | **45,** 149 |
| about 2,500, not divided | 19, 38 | 21, 45 |

- **The join is divided from 16,000 rows, and not from 500,000,** if a join index is known that will locate its keys. Such a task repeats nothing but calls. Two nodes can show only a factor of two, of sixteen.
- **Rare matches are counted.** One match in a sample stood for 120,000 rows of the whole, which is useless at that threshold. Where postings exist, an estimate follows them: 16,135 for 16,422 rows, against 13,069. It never builds any.
- **Origins leave out the keys that were located.** Reading them was a sixth of the queries' CPU for 16,000 rows, and the reply fell from 29 bytes a key to 15. The table shows no gain in CPU, and this was not timed alone.

Not built: decoding only the start of a block of keywords, for about 4%, and a second projection by buyer, for which a node has no room.

## Exports

`explosion` chooses two million suppliers, of which a quarter have orders, and read all their names. From 20,000 members, a join that reads their keys first asks the workers for a bitmap of those that have rows.
On two nodes that took the export from 1,463 ms and 3.9 CPU-s to **558 ms and 1.8,** with the same rows. The question took 5 ms for each 280,000 members, which is about what it wastes where all have rows.

The eighth's export gave 0.64 million rows a second. On `slice`, `psql` got 3.3 million and the harness's client 1.8 in one sitting, so some of that gap is the client's. `psql` had got 2.4 before these changes, in another sitting, which we do not count as a gain. One thread encodes the rows.
**The aim of 3 million at the real size has not been shown,** and `explosion`'s first run in 1 s is missed: on six cores it took 11 s, untrained.

## Also found by following the mix to sixteen sets

Neither was seen to fail.

- A `spend` takes over 200 CPU-ms there, so it counts as long. Among 48 coordinators the least window for those was two, and a queue of 2 ms on a quarter of the nodes brings it there. A node of eight cores keeps four.
- pgjdbc holds a whole result unless it is in a transaction, and 3.8 million rows would have paused the generator for all its clients. It reads the 200 commonest buyers of `full` in portions.
