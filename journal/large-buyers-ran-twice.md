# Large buyers ran twice

## Which buyers set the p99

By the workload's distributions, on the whole:

| rows | 2,000 | 8,000 | 16,000 | 32,000 | 64,000 | 128,000 | 256,000 | 1,000,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| share of the mix that has more | 1.7% | 0.90% | 0.65% | 0.46% | 0.32% | 0.22% | 0.14% | 0.05% |

So the mix's 99th percentile by rows is about 6,500, and `buyer`'s own about 250,000. Each halving of a row's cost takes 0.15 to 0.25 points of the mix out of the slowest 1%.

## A wrong guess: they queue for memory

[The table](the-whole-by-classes.md) read that from the timelines' `admitted`. But that is when a query was last let in. `buyer` is nearly always brief, so it runs on its connection's thread, which can keep 4 MB of rows.
One with over about 90,000 rows had all its tasks run, outgrew that, and **started over.** On `slice`, a buyer of 172,000 rows was "admitted" after 119 to 140 ms of its 242 to 291, and nothing had queued.
If its first rows took over 200 ms, it wrote them to disk instead, which a profile of real-size nodes shows. Smaller ones gave no row until they had all.

## What changed

- **A run whose plan expects over 10,000 rows leaves for a thread of its own** before it asks any node. That repeats the planning, for under a millisecond. A lone scan has no estimate, and can still lose its first 4 MB.
- **Tasks' rows are taken as they come,** where the first task's were awaited first.
- Tasks go to [the quickest twin](uneven-twins.md), which four nodes cannot show.

`slice` on four nodes that shared four cores with the client, on a busy machine, with no writes. Each is the median of 15 to 30 runs through pgjdbc, with nine small buyers before each. Every digest was the same in both builds.
The builds ran in the order old, new, new, old. The two changes were not timed apart.

| rows | before: ms | after | before: CPU-ms | after |
| --- | --- | --- | --- | --- |
| 172,518 | 295, 266 | **180, 144** | 1,240, 957 | 629, 557 |
| 86,196 | 102, 96 | 80, 77 | 327, 343 | 278, 287 |
| 39,899 | 61, 64 | 54, 58 | 202, 209 | 183, 194 |
| 16,669 | 48, 39 | 45, 52 | 154, 117 | 136, 153 |
| 5,437 | 23, 21 | 19, 20 | 53, 51 | 52, 49 |

**Under 40,000 rows there is no gain,** and those are the ones around the mix's p99.

## Tried and dropped

A task's scan is read in order if the whole join expects over 100,000 rows. Going by the task's own share gained nothing: it is the first of the two runs after, at 180 ms against 144.

## What stands in the way

At 17,000 to 40,000 rows the local profile is flat. No method of ours has over 3.2%, scanning and fetching are 6% each, and locating 4%.

On real-size nodes of 5ab525a0, in samples of 71,698: the scans of plain columns 1,996, fetching 1,435, locating 517, joining and spelling 393, and encoding 129. These include the other kinds' few rows.

- A third of the scans was reading ids and keys from segments, mostly in checked blocks and their page faults. Their codes are kept only once a 32nd of a segment has been read. On the whole a node reads about 11,000 such rows a second, so that takes three minutes for the newest segments, and twelve for those of nine months ago.
  The rule prices a read at 32 rows of a build, which a page fault far exceeds. Paying by the time that reads take would build them sooner, in a cache that is already full. It could not be measured here.
- Seven tenths of fetching was names that had no layout by number. That cluster had eight times the whole's suppliers on each node. The whole fetched a row in about 1 µs, so it probably had them.
- `rowsInPassingBlocks` tests 128 scattered blocks of every segment, before postings that have a few rows: 293 samples.
