# What deletes data

Nothing may delete or truncate what may be the only copy of a confirmed write, and no loss may be silent. We searched the product for every deletion, move and
truncation of a file, and held each against that rule. This was reading, except where an entry is linked.

| where | what goes | why it may |
| --- | --- | --- |
| `LogFolder.trimTail` | the end of the last log file | It lies past the commit mark, and a copy is kept. [It failed](bugs/05-flaw-in-the-last-log-file.md). |
| `LogFolder.prepare` | a log that a snapshot has overtaken | The state is durable, and reaches the commit mark. [It failed](bugs/05-flaw-in-the-last-log-file.md) when a flaw had first cut the log short of the state. |
| `LogFolder.readLog` | spare log files, up to a gap or a flaw | [They lie before the checkpoint](bugs/gap-among-spare-log-files.md), and the rest of the log has been checked. |
| `LogFolder.mendVote`, `restoreConfiguration` | Ratis's two small files | They hold no write, and are made afresh. |
| `RatisRun.truncate` | old log files | Only those before the checkpoint, which is written after every shard's commit. |
| Ratis, on a follower | entries that the leader contradicts | On a voter they were never committed. A learner's were, and it now refuses. [It failed](bugs/08a-two-lost-disks.md). |
| `GroupMachine.install` | the state before a snapshot | The snapshot is later, and has been opened. [It failed](bugs/rotten-snapshot.md). |
| `MetadataMachine.install` | the same | The snapshot's checksum is verified first. |
| `ReplicaLife.Closed` | a damaged or outdated replica, to `damaged/` | The peers are sure to have every write. [It failed](bugs/01-full-disks.md). What a rescue made outdated, an operator gave up. |
| `ReplicaLife.CaughtUp` | `damaged/` | Its successor has caught up with those peers. |
| `ReplicaFolder.setAside` | a second damaged replica, when one is aside | The same check has just passed again. |
| `ReplicaLife.Dropped` | a replica that the metadata does not list | The metadata remembers deleting the index, or a listed voter's log reaches its commit mark. [It failed](bugs/forgotten-replicas.md) after a loss of metadata. |
| Lucene | old commits and merged segments | A later commit holds them. Segments without a commit are damage, and no writer is opened on them. |
| `Archives` | superseded rows that were kept for [named cuts](named-cuts.md) | No pin in a commit sees them. `Caretaker` lets a pin go only on proof that it was deleted, or never promised. |
| `DataFolder`, `SnapshotReceiver`, `SpillFolder`, `WarmUp`, pins and scratch | trash, half a snapshot, temporary files | None is the copy of record of anything. |
| `BackupWriter` | an unfinished backup | It was never reported as made. |

[`ReplicaLife`](replica-life.md) makes its three decisions as a pure function, and is tested against the rule in every combination.

## What the rule still rests on

An old disk looks intact. Only a log that ends before another replica's commit mark shows it up, and a mark may be too low after a power cut. So with two bad disks and a third that lagged, a damaged replica's
last writes can still go. Lengths of logs are compared, and not their entries.
