# Splitting a group

**None of this is built.** It is a design, made by reading the code, and has been neither simulated nor reviewed. Today an index keeps the
[number of groups](replica-sets.md) that it was created with, and a request to change it is refused.

## What it is for

An index is empty when its groups are chosen. If groups could split, every index could start with one, small indices would stay cheap without being told, and one made on three nodes
could come to use a thousand.

## The idea

A split is an entry in the parent's own log. Every replica that applies it closes the parent, and makes two new groups of its shards on the same node. Nothing is copied, and shards keep
their sequence numbers. The planner then moves a half as it would any group. Both halves get new ids, so that a folder, a snapshot or a log never changes the shards that it stands for.

## Steps

1. The metadata records on the parent, by compare-and-set, the two new ids and the shard between them. The parent must be at rest, with no learner arriving, and is not moved until step 5.
2. The parent's leader appends the split, once every voter is trusted and has that version of the metadata.
3. A replica that applies it *seals* the parent: later entries are refused as not applied. It checkpoints the shards, and then builds each half's folder from hard links under a temporary name, syncs it,
   and renames it. A half starts as if from a snapshot, at the split's index, in a term above the parent's.
4. The halves open, recovering like any replica that has just started. So each needs a recovery election among all three voters, or admission by a leader.
5. When both have had a leader, one command replaces the parent by them in the metadata. Only then do writes and cuts go to them.
6. Each node deletes the parent's folder when the metadata no longer names it.

Writes to these shards wait from step 3 to step 5. Queries go on at the last cut, from the sealed parent.

## Crashes and old disks

| when | what must happen |
| --- | --- |
| The leader dies between 1 and 2. | The next leader sees the record, and appends the split. A second one finds the parent sealed, and does nothing. |
| A replica dies within 3. | The parent's folder is still whole, and replays to the split. Temporary folders are deleted at the start. The seal is part of the checkpoint. |
| A voter dies between 2 and 5. | The recovery election of step 4 waits for it, and so do writes, which breaks promise 6. **This is the hard case.** See below. |
| A disk goes back to before 3, and the metadata is before 5. | The parent still runs, admits it, and it applies the split again. It may have acknowledged entries of a half, so it must be recovering there. |
| A disk goes back to before 3, and the metadata is past 5. | It deletes the parent, and is filled with both halves from a peer, as on an empty disk. It must not split its own copy, since nobody can give it the rest of the parent's log. |
| A disk goes back to between 3 and 5. | An ordinary old disk of each half. |
| A learner lags at 5. | As for an old disk. |
| The index is deleted between 1 and 5. | The fence must cover the parent and both halves. |
| A loss is accepted between 1 and 5. | The survivors may or may not have the split. Go on with the parent, with new ids for any later split. |

**The hard case.** Either a replica carries its trust over to the halves, so that two voters can elect a leader, or the split can be called off. Carrying trust is unsafe if the replica is replaying the
split after a restart, as it may have forgotten votes and entries of a half. It looks safe only for a replica that was admitted by a marker *before* the split's index, and that is the rule to simulate first. Calling off
is simpler to argue. No write reaches a half before step 5, so the metadata can choose, by compare-and-set, between step 5 and an entry that unseals the parent. It costs a stall of some seconds.

## Traps

- **Resent writes.** A write with an unknown outcome is resent to the same group under the same id. After a split its documents belong to two groups. Either both halves inherit the
  parent's recent outcomes, or the caller asks the sealed parent until it knows, and answers 5xx if the parent has gone.
- **Entries that wait for others.** A leader gathers bulks for a moment before it appends. Those that end up after the seal must be refused, and not dropped.
- **`_primary_term`** must not fall, or `if_primary_term` could match an older write. Hence the term in step 3.
- **Cuts.** A half vouches for no instant before it had a leader, and the sealed parent for none after the metadata has replaced it. A parent's leader that has not heard of that could still pass its term check, and vouch for numbers
  that a half has gone past. So a sealed parent must refuse every instant after its seal. The assembler must not mix a parent's answer with a half's.
- **Leases on old numbers.** The halves must keep the parent's rewind floors, and a scan that is under way holds readers of the parent's shards.
- **Projections and dictionaries** are keyed by a group's first shard, which the lower half shares with its parent.
- **Snapshots.** A parent's snapshot that is on its way when the split is applied, and one taken after the seal, which must carry it.
- **The mapping** and the clock for tombstones are in the parent's checkpoint, and go to both halves.
- **Deltas of the metadata** assume that an index's groups stay as many, and otherwise send the whole index.

## Splitting by itself

Only once splits on request have been simulated with a crash and an old disk at each step, reviewed, and added to the fault check. A leader would report its documents and writes a second, and the planner would split a group that is
over a limit, if some set of nodes has less than half its load. Groups would never merge, so the limit must be passed for minutes, and not by one bulk load.
