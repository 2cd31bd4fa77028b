# Readers as of a number

## The problem

A query reads every shard at the sequence number that its cut names, on whichever copy is handy, and may move to another
copy halfway. Copies flush and merge at different moments, so "the current Lucene reader" is never the right one. The
reference node holds 276 small shard copies and takes about 10,000 writes a second, 60% of which replace or delete a
document. All six nodes together should spend at most four cores on this.

An earlier spike had measured Lucene's soft deletes at twice the CPU of a side table, so we did not build those.

## What we built

A row is one version of a document. It is visible at `s` if `seqNo <= s < supersededAt`.

- **A tail in front of Lucene.** Writes append to an in-memory list that scans read like any segment. Every applied number
  is readable at once, and opening a reader is a reference count. A tail becomes one segment at the next commit (about every
  30 s), at 60 s of age, or under memory pressure.
- **`supersededAt` lies beside each part**: a bit for each row, and pages of numbers only where a bit is set. It is written
  in place without a lock. A reader can miss only marks above its own number, and those change nothing for it.
- **Lucene is never told to delete.** A merge is handed a filtered view that leaves out what was superseded at or below the
  *floor*. So there are no live-docs files, and a commit with one new segment writes four files.
- **The floor** is the number of ten seconds ago, or the lowest lease, and does not move for a minute after opening.
- **The side table, the floor and the log index go in the commit's user data.** They are in the one file whose rename is the
  commit, so they cannot disagree with the segments. The table is keyed by sequence number, not by document number, so a
  merge that finishes while a commit is being prepared does not invalidate it.
- **Tombstones are Lucene documents, sorted after the rows of their segment.** At 7,000 deletes a second, ten minutes of them
  are as many as the live orders. Mixed in with the rows they would have doubled every scan; here scans stop before them.

## A tail, or a refresh every second

The plain design refreshes Lucene every second. In this code that is the same as a tail flushed at the age of one second, so
we measured it that way (it flatters the plain design, which could not read the last second at all).

`NodeBenchmark`: 240 shards of 8,340 orders, 9,500 writes a second in the workload's mix for 60 simulated seconds, a commit
of each shard every 30 s, one thread's CPU time (so no GC or JIT). Scans read 80 of the shards. One run each, on a machine
that was heavily oversubscribed; the same scan varied twofold between runs.

| | flush every second | flush at commit |
| --- | --- | --- |
| writes, cores for one node | 1.37 | 0.40 (0.44 and 0.45 in runs of 120 and 180 s) |
| one buyer's orders, CPU-ms | 1.5 | 0.9 |
| newest 100 for 2,000 keys, CPU-ms | 2.1 | 0.6 |
| heap, MB | 286 | 326 |

The scan rows show no more than noise: a later run of the second column gave 0.9 and 1.9, and it also has the faster key test
of [column scans](column-scans.md). The write row decides it: six nodes would spend 8.2 cores against 2.4 to 2.7. In the profile of the tail, about a quarter each went to
flushes and to merges, 15% to finding an id's old version in the segments, 11% to Lucene's commit, and 8% to parsing JSON.
Loading costs 22 to 25 CPU-µs a document, and 33 into one shard of 8 million, where a quarter is looking up ids that are not
there. Each segment has since been given [a Bloom filter](sustained-writes.md) for that.

So an index's `refresh_interval` means nothing here. The API accepts it, and neither keeps nor reports it.

## Tombstones and wrong clocks

A tombstone must expire at the same entry on every copy, because it decides a document's next `_version`. So its time comes
from the log. Our first version took the highest time on any entry. Rereading it against the faults we promise to survive: one
leader whose wall clock steps a day ahead would end every tombstone at once, and then no new one would expire for a day. The
shard's clock now takes at most 20 s of any step (`LogClock`). On a quiet shard tombstones last longer than needed, which costs
nothing.

## How we know it works, and what the tests missed

`ShardPropertyTest` runs three copies against a list of every version ever written, through flushes, merges, power cuts that
tear unsynced files, disk failures at a random write, and snapshot installs. It passed on its first run, which proves little,
so we planted bugs:

| planted bug | caught by |
| --- | --- |
| visibility off by one | `ScanCostTest`, the first to run |
| a merge drops one number above the floor | the property test |
| a deleted row reappears when its tombstone expires | the property test |
| a merge uses a floor above what is flushed | nothing, at first |
| a merge expires tombstones by a clock ahead of what is flushed | nothing, at first |
| a commit stores supersessions beyond its own last number | nothing |

The two that slipped through would lose data, but only if a merge lands inside a commit that takes over ten seconds, and the
node then crashes. A test on one thread never does that, and the threaded test never stalls a commit. `ShardLifeTest` now
stages it, and catches both. The last one looks harmless: such marks read as visible, and the replay makes them again.

## Known costs

- A commit writes the whole side table, a byte or two for each dead row still on disk, and more under a long lease.
- Sources are stored uncompressed, to make updates and merges cheap. That is paid for in disk.
- Closing a shard waits for its running merge, which may copy up to two million entries.
