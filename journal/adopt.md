# Taking back a deleted or forgotten index

**The problem.** Three losses cannot be prevented: a `DELETE` that a proxy held back ([122](bugs/122-abandoned-delete.md)), an override beside a majority that is only cut off ([K10](bugs/k10-override-beside-a-majority.md)), and a `DELETE` by mistake.
Each leaves whole replicas on disk. But `salvage` gave back one replica at a time, as ids and sources: no versions, tombstones or mapping, and no word on which of three replicas to take or whether a group was missing.

## The design

1. **Each replica keeps its index's definition,** written while it serves. A forgotten replica is set aside just because the metadata does not know it, so that moment is too late.
   The file is an `IndexInfo`, which needs no new type and so is written before `finish-upgrade` too. It is not rewritten for a new field, since each group's log has the mapping.
2. **Every node prepares each of its replicas:** `Salvage` replays the log into a folder of hard links, and `Rewind` cuts the shards loose from it. The answer says what the replica holds.
3. **The best of each group is chosen** by soundness, last term and last index, which is Raft's own order.
4. **The index is created as for a restore,** with those replicas as its source. So placement, restarts, replaced voters and red health are the restore's. A voter links the files if its own node has an equal replica, and otherwise fetches them.

**Whole means proved.** An acknowledged write is on a majority of the voters, so the best replica has it if the voters without a sound replica are no majority. The voters are read from the log's own file, which 09c368c4 wrote too.
Anything less is a *doubt*: a missing group, too few voters, damage, another replica with committed writes that the best lacks, or groups from both `deleted/` and `forgotten/`. A doubt refuses the command unless it is accepted, and is then repeated in the answer.

**Without a definition,** as 09c368c4 left them, the folders cannot show that the *last* group is missing. The ids can, since each hashes to its shard.
My first idea was to check the ids against the number of shards found. That passes wrongly: ids of shards 0 to 3 among 8 also fit 4. So the largest number that fits is taken, which 64 ids make sure, and with fewer the command asks.

**The source cannot expire.** The folder of prepared links is also the hold. It is made durably before anything is read, so a node that restarts on a full disk keeps the source before it has heard from the metadata.
It goes when the index has opened or been deleted, or after 10 minutes in which nobody asked and no such index appeared.

## Two holes in the first proof

Both were replicas that have the index's uuid and a majority of their own, and are not the index's end.

- **306.** `repro/checks/adopt_under_faults.py` got a false doubt in its third round. A node had died during an adoption, its unstarted group was replaced, and the seeded replica had gone to `deleted/`.
  By reading, two such replicas would have passed for the whole index if the real ones were away. A replica that never noted its group's start, and has no write of its own, is now passed over.
- **307.** `forgotten/` is kept for ever and `deleted/` for a day. So after that day an old side of an override passed for the deleted index. That is now a doubt while the metadata remembers the deletion, unless `--from` asks for that side.

`AdoptionTest` has a case for each, and both failed before their fixes. Afterwards the script passed 8 rounds, each with a deletion under writes and a node killed during the adoption.

A third, [370](bugs/370-adopt-vouches-for-stale-replicas.md), was found by an independent test. Since then only replicas that served until the deletion are taken at their word.

## Time

`adopt_under_faults.py time N`: 4 nodes that share 3 cores of a busy Xeon, 12 shards, three replicas. It is the whole command, with its JVM's start, three times each.

| documents | on disk, in all replicas | seconds |
| --- | --- | --- |
| 1,000 | | 4.2, 2.6, 2.7 |
| 2,000,000 | 1.2 GB | 18.2, 18.2, 25.4 |

That was not profiled. Each replica's log is replayed, and its files are read for their checksums several times, since `Salvage` opens a shard at each step.

## Options

| option | why not |
| --- | --- |
| Bring the old groups back under their ids | The metadata and every node remember them as deleted or left, and a forgotten group may still be serving on the other side. |
| Start each group alone on its best replica, and let it grow | It needs no transfer, but the index would take writes on one disk, and a drained node could not be a source. |
| Assess first, and prepare only the chosen replicas | It reads the files twice, and adds a state in which the index exists and its source is not ready. Preparing all gives equal replicas to fall back on, and usually a local one. |
| Create the index red if a group is missing | The operator would have to delete it before trying again with another node up. A refusal changes nothing. |
| Hold the source by the metadata | A node that has just started does not know the metadata, and that is when a full disk purges. |
| Give up on a source that is down, as on a repository after a minute | Nothing else has those writes, and the index can be deleted at any time. |

## Left

- Aliases, views and named cuts are not taken back. Two sides of a split become two indices, and merging them is the operator's work.
- A node that is nearly out of room keeps no deleted replica, since a deletion must mend a full disk. That began at 9 GB free, to leave room for spills and restores. Now it is 768 MB, and a spill that needs more asks for it.
- A shard's transfer begins again after a failure, since equal replicas have different files.
