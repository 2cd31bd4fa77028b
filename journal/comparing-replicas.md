# Comparing replicas

**The problem.** Each replica decides for itself what an entry of the log does. In [701](bugs/701-builds-disagree-on-a-date.md) two builds decided differently, and one node lacked 19 acknowledged documents with green health. Checksums cannot see that, since every file is as it was written.

## What was built

| part | what it does |
| --- | --- |
| `WriteDigest` | A shard hashes each write that takes a number: its id, number, version, source and parsed values. The hash runs on, and is stored in each commit beside the log's index. Only entries of level 10 go into it, since the entry says its level and every replica of that level has the hash. A shard's last number and its count of documents are added, so an earlier difference in those shows too |
| `RecentDigests` | A replica keeps its group's digest after each of its last 16 entries, and after every 64th of 2,000 before those. An entry is named as `LogLineage` names it, so another history's entry in the same place is not compared |
| `ConsistencyCheck` | Every 10 s a replica that has applied something since it last agreed asks the voters for theirs. An idle group sends nothing |
| `DigestVerdict` | It is wrong only if more than half of the voters have one other digest after the same entry |
| `ReplicaLife` | Such a replica is marked on disk and closed. It is then outdated, as one that a rescue has passed is: once peers have every write it moves to `forgotten/`, and a blank takes its place. `adopt` and `salvage` call it flawed |

**The log would fail it again,** if the cause is in its build. So the blank asks its leader for a snapshot, and is not begun until its peers have a checkpoint from after the difference. That leaves the group a replica short for 25 s to 5 minutes.
A node whose replica differs a second time waits a minute, and twice as long each time after that, or its copies would fill the disk.

## Why it raises no false alarm

| event | why the digests stay equal |
| --- | --- |
| flushes and merges at different times | The hash is of writes, and not of files |
| a restart, or a snapshot | The commit has the hash at its own index. Shards commit one after another, so no digest is noted while one is ahead of the replay |
| a restore or an adoption | `Rewind` begins every voter's hash at 0, whichever replica the files came from |
| a salvage | One replica goes on, and all others begin from its snapshot |
| mixed builds | Nothing is hashed below level 10, so only numbers and counts are compared until then. `ReplicaDigestsTest` pins a digest, so a later build cannot change it unawares |

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The leader puts its digest into its entries | If the leader is the one that is wrong, both followers would close, and the group with them |
| Hash a shard's rows at a cut | It reads all the data for each comparison. It would also see a fault in a flush or a merge, which this does not |
| A hash in memory only, over entries that two replicas both applied since they opened | No change of format, but a restart would hide a difference for good |
| With two voters, trust the leader | Leaders change, and the writes of an earlier one would be dropped. Health turns yellow instead |
| **A running hash in the commit, and a majority** | |

## What shows it

- `DivergedReplicaTest` plants `misread-on-one-node`, by which one node parses 777 as 778 with the same numbers and sources. That replica is rebuilt once, its files are kept, health names it, and the sum is right. It fails with the comparison turned off. The test takes 42 s.
- `ReplicaDigestsTest` has replicas commit, restart and install snapshots at random, over entries of mixed levels. `ConsistencyCheckTest` has the verdicts.
- The fault check passed with no alarm through `kill`, `empty-disk`, `kill-all` and `old-disk`, beside external versions and restores (seed 702, once). Another run, which also had reshapes, was too much for its three cores and was ended in its second fault. It had logged 1,999 verdicts, and all agreed.
- The planted `skip-log-on-start` parts replicas too, so it now turns the comparison off. It is the fault check that must catch it.

**The cost.** To apply 100,000 documents of six fields to one shard took a median of 1.10 µs each at level 9 (0.64 to 1.31) and 1.09 µs at level 10 (0.84 to 1.20), in CPU time, ten times each in turn on busy cores. So it is under the noise, which is some 0.2 µs.
A replica that takes writes also makes a call to each other voter every 10 s, for about 1 KB by the count of its fields. Nothing was timed on a cluster.

## Left

- A replica answers wrongly until the next comparison, some 10 s later. If it led, it may have acknowledged what the majority refused. Those writes are only in `forgotten/`.
- A mistake that most voters make is not seen, and nor is one in a flush, a merge or a join index.
- A difference from before level 10 shows only if it changed a shard's last number or count, or changes a later write's version.
