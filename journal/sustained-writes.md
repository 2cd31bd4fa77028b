# Sustained writes

## The problem

The marks are 20,000 writes a second into three copies for ten minutes, with bulk p99 under 100 ms, six cores in all, 4 GB a
node, and nothing growing. The first runs lasted 20 s on a busy machine and showed 8.6 cores, of which the shards by themselves
explained 2.6.

## Where it went

A CPU profile of two nodes, a minute after loading, on that busy machine:

| share | |
| --- | --- |
| 40% | replication: sockets, the log's writer, and hand-offs between threads. No piece of it stands out; fsync is 3% |
| 30% | the shards: applying 13, flush and commit 11, merges 6 |
| 14% | the JIT compiler, still at work |
| 7% | the collector |

We had guessed that the missing six cores were waste to be found. Much of them was the busy machine and a cold JVM: on a quiet
one, the same code took 3.9 to 4.5 cores. The real fault was in the collector's log. Only 200 MB were live, yet a node paused for
20 to 40 ms every 0.7 s. A document waits up to 30 s in its shard's tail, as about 18 objects, so all of them were copied and
promoted. A bulk, like a join, waits for the slowest of six nodes.

## What we changed

| change | why | commit |
| --- | --- | --- |
| A document in a tail is one array, its id is a slot in a table of longs, and remembered results are encoded | Two objects survive a write, not twenty. | d221246 |
| Merges over 1 MB, not 16, write their parts to files | Files in memory were over a third of what merges allocated. | d221246 |
| A Bloom filter of ids for each segment, a byte an entry | Seeking ids fell from 5.7% of the CPU to 2.5%. | 4c07f12 |
| Ratis's metrics are replaced by none | They took 1.8%, and kept samples of every entry. | ec54dac |
| News of a commit waits 50 ms for an entry to ride on, not 20 | By arithmetic, a fifth fewer appends. | ec54dac |
| A checkpoint's commits are spread over 22 s, not 6 | Flushes and the merges after them came in bursts. | 7c5b533 |
| The garbage at which a segment is rewritten is 20 to 32% by shard, not 25 | Shards gather garbage at one pace, and one wave of merges took the disk from 5.5 to 8.2 GB. | 1bf97c2 |

They were timed together, not one by one. No fsync or check was removed.

## Figures

A quiet machine with 32 cores, `standard`, at 1bf97c2:

```sh
bin/cutline bench --heap 2g --node-cores 0-23 --generator-cores 24-31 --join-rate 0 --seed 1 --duration 600
```

| | mark | one run ([timeline](../results/writes-standard-10-minutes.csv)) |
| --- | --- | --- |
| writes a second | 20,000 | 19,927, arriving at random; none failed |
| bulk p50, p99, slowest | p99 100 ms | 24, **47.5**, 180 ms. One window of ten seconds had a p99 of 108, cause unknown; the next worst, 59 |
| cores | 6 | **4.2** |
| largest node | 4 GB | 2.6 to 2.8 GB |
| open files | level | 1,057 to 1,075 |
| disk | level | 5.3 to 7.9 GB, in waves, and still rising |
| loading | 120 s | 21 s |
| slowest bulk when a node is killed (another run) | 5 s | 1.3 s |

Against the baseline, ab337c8, alternately, for the 20 s after a warm-up of 30:

| | baseline, seeds 1 to 3 | 1bf97c2, seeds 1 and 2 |
| --- | --- | --- |
| loading, s | 35, 30, 26 | 21, 20 (and 23 on seed 3) |
| bulk p99, ms | 53, 62, 65 | about 50, 54 |
| longest collector pause, ms | 48, 62, 85 | 36 in the whole ten minutes, 35 |
| cores | 4.5, 3.9, 4.4 | **7.3, 6.2** |

**In that window the new code costs more.** The disk grows by 1.5 GB just then, so it looks like the first merge of each shard's
loaded segments. We think that smaller tails mean fewer flushes during the load, so that this merge falls due later, but did not
confirm it. We have no long run of the baseline, so we cannot say that steady writes got cheaper. What the runs show is faster
loading and less of the collector: in the long run a node paused once in 4 s, for 20 ms, which is 0.4% of the time.

## Is it level?

Not within ten minutes, since tombstones last eleven. So we ran `small`, whose shards are as big and at 1,000 writes a second
about as busy, for half an hour, before these changes ([timeline](../results/writes-small-30-minutes.csv)).

| mean of the three minutes up to | 3 | 6 | 9 | 12 | 18 | 24 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| disk, MB | 408 | 490 | 572 | 613 | 629 | 639 | 653 |
| largest node, MB | 1,005 | 1,020 | 1,027 | 1,036 | 1,027 | 1,033 | 1,093 |

Open files stayed at 467. The disk's growth falls from 27 MB a minute to 2 once tombstones expire. Logs were 57% of it by then, and
each keeps up to eight spare files, which a quiet group takes long to fill. That is the likely rest, but the run did not reach its end.

## Twenty-six minutes of `standard`

A later run at 6dc78e4, with the default 3 GB heap and the collector's final flags, [went past the tombstones](../results/writes-standard-26-minutes.csv).

| minutes | 0 to 4 | 4 to 9 | 9 to 13 | 13 to 17 | 17 to 22 | 22 to 26 |
| --- | --- | --- | --- | --- | --- | --- |
| mean disk, MB | 6,258 | 6,444 | 6,970 | 7,103 | 7,256 | 7,100 |

So the disk levels off once tombstones expire. The largest node stayed under 3.0 GB, open files near 1,180, and no write failed at
20,115 a second. The machine was shared, at a load of 15 to 100, and the run was slower than the quiet one: 6.5 cores, and a bulk
p99 of 123 ms. How much of that is the neighbours and how much the new flags is not known.

## Known limits

- A node's resident memory is its whole heap, about 450 MB more, and the pages of segments that it has mapped. With a 3 GB heap
  and the collector's flags of that commit, it reached 3.97 GB on writes alone.
- Merges still come in waves, about four minutes apart, which move the disk by 1.5 GB and the CPU by a core or two.
- Replication is the largest cost left, and goes by entries. [Fewer groups](replication-and-grouping.md) for small indices, or one
  append carrying all the groups that two nodes share, would cut it.
