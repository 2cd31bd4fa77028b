# Snapshots

**The problem.** [A backup](backup.md) is one stream of documents: 31 to 53 hours for 4 billion orders, and 64 to restore. Their files are 185 GB, or 4 GB for each of 48 nodes.

## Files that are at no cut

A replica commits after the cut, while a lease keeps the cut's rows, and sends that commit. The restore drops the later entries, which rewrites only the segments that have any. To rewind before sending would have made new files
for each snapshot, at the cost of the live cluster.

Replicas have different files under the same names. So a file is recognised by its first and last 256 bytes, which hold Lucene's random id and its checksum, and each shard goes back to the node that sent it last.
Hashing every file would have read all the data for a snapshot that sends almost none.

**What failed.** A flush dropped a tombstone that had been overwritten, so 3 of 12 seeds rewound to a document with no history. Keeping it broke reads, for about 20 minutes of commits: a flush that makes several segments puts its tombstones in the last, where one hid the newer row.
No test of the rewind had such a flush. `ShardLifeTest` now does.

## Restoring

| option | why not |
| --- | --- |
| Send documents through the log | as slow as a load |
| One replica fetches, and the others are rebuilt from it | three copies in turn, and for a time only one |
| **Each voter fetches before its group starts** | chosen. It needs no coordinator, and the planner already replaces an unstarted group whose node has died |

The log of such a group begins at 10. From 0, a replica that was added later would replay it over empty shards, and pass for whole.

## Deleting without a lock

A lock in the metadata cannot stop a paused node, which wakes and deletes a file that a later snapshot has sent again under the same sum. So pieces lie under the id of the snapshot that sent them, and garbage stays garbage.
A snapshot names those that it will borrow from, and then looks whether they still exist. Nobody may declare another's snapshot failed, since that races with its success. The price is that a dead maker's files stay until it is deleted.

`ArchiveSimulationTest` interleaves four nodes step by step, with losses of power. Of five safeguards taken out in turn, its seeds caught four. The second look at the bases needed a test of its own.

Files are cut into pieces of 8 MB. That does without multipart uploads and their litter, and a sync for each piece keeps dirty pages from piling up before the logs'.

## Losing power

`repro/checks/snapshot_power.py` gives the repository a disk of its own, and cuts the power of that and of all nodes as soon as the files show that a step has begun. The earlier checks had kept the repository in memory.
Its first run found that a deletion was never synced, so a snapshot came back after its `DELETE` had been acknowledged. The simulation's store had no such state to lose.

`bin/cutline check --beside snapshots` judges restores by the history of the probes. With a client on each node, restores kept health red, and each recovery took up to two minutes. So it has one.

## The client

Amazon's SDK without its Netty client is 11 MB, and brings only Apache's HTTP client and reactive-streams from outside. Its `HttpURLConnection` client sets no fixed length, so it would copy each body. MinIO's was not tried.

## Timings

On cdba7ad3, joins' p99 was 52, 78 and 1,542 ms during snapshots, and 54, 106 and 60 in between. So one of its three runs had a p99 of 1.5 s during a snapshot. We guessed at the shared disk, since that run's idle restore was also the slowest.

Three more runs, of fd5eced9 and with other seeds, made three snapshots in a row, and timed syncs and pauses. They did not find the cause, because joins were already slow before the first snapshot began:

| | MB/s for each node | joins' p99, ms | joins that failed |
| --- | --- | --- | --- |
| in between | | 408, 6,060, 5,427 | 0.7%, 32%, 0 |
| snapshot | 156, 36, 154 | 131, 5,261, 1,454 | 0, 31%, 0 |
| restore | 144, 74, 138 | 78, 6,832, 2,308 | 0, 37%, 0.7% |

No sync took 60 ms, which speaks against the disk. Nodes were still building projections after the warm-up of 45 s, and the first run's host was busy. The second run shows copies giving way to an overload.
The script counted each restore three times in these runs, so its rates are divided by three here. The next attempt needs a longer warm-up and one seed.

## The runs beside the benchmark

`repro/checks/snapshot_timing.py` copies everything again and again beside [the benchmark's](../docs/internals/benchmark.md) 300 joins and 20,000 writes a second. These are three runs on `slice` (1.6 GB), with four nodes of six cores on one AMD EPYC.
The nodes and the repository, a folder, shared one disk. The answers were not checked.

| | MB/s for each node | joins' p99, ms |
| --- | --- | --- |
| in between | | 54, 106, 60 |
| snapshot | 158, 155, 137 | 52, 78, **1,542** |
| restore | 144, 140, 139 | 47, 122, 126 |

So p99 does not always stay within 1.5 times its usual value. Nodes that joins had overloaded sent 36 MB/s and restored 74.
Small files are slower too: with the 552 shards of `standard` on one node of three cores, 23 and 28 MB/s, while p99 rose from 31 ms to 54 and 45.

With no load and no limit, a node sent 245 to 260 MB/s and restored 260 to 430, and a snapshot with nothing new took 0.4 s.
One node that shared three busy cores with SeaweedFS sent 79 to 127 MB/s to it, and restored 198 to 334. Amazon's S3 and NFS were not tried.

Three runs of 9233dfbb followed, on quiet cores, with one load and a restart before each: `snapshot_timing.py DIR --warmup 60 --duration 52 --check-seconds 0`. Each phase lasted 8 to 15 s, and no join failed in them.

| | MB/s for each node | joins' p99, ms |
| --- | --- | --- |
| in between | | 37, 70, 35 |
| snapshot | 141, 148, 147 | 44, 95, 31 |
| restore | 118, 118, 114 | 41, 43, 55 |
| a named cut is kept | | 40, 51, 45 |
| it is read | | 49, 49, 47 |

The load ended 1 and 3 s before the last two runs' reads did. The 1.5 s did not return, and its cause is still unknown. In the first run the joins took 40 s to settle, which suggests that the old warm-up of 45 s was too short.
Each restore had one to three seconds with 9 to 21 requests over 250 ms, counting bulks. We did not look into that.
One untrained node that shared three cores with its client, at a tenth of the load, had 20 ms in between, 39 in a snapshot, 43 beside a named cut and 163 while that was read. A heavy query at the newest cut slowed it about as much in a second run.
