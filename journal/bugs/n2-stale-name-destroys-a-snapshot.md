# One stale "no such file" during a sweep destroyed a snapshot (N2)

Found by a model's reading of what the code assumes of NFS, at 09c368c4. [Bug 126](126-empty-listing.md) had left it as a lead.

**How it showed.** `repro/fixed/stale_name_destroys_a_snapshot.py`: `b` borrows from `a`, `a` is deleted, and `b`'s `ended` is hidden during one `_cleanup`.
That freed 4 pieces, and `b` was a `SUCCESS` that could not be restored. Hiding `b`'s name (`head`) freed all 7 of its blobs.

**Cause.** The sweep took four kinds of silence for evidence:

| missing | was taken for | now |
| --- | --- | --- |
| a listed snapshot's `ended`, and then its base's manifest | a snapshot in the making that borrows nothing | nothing is freed |
| a listed snapshot's head | the same | nothing is freed |
| a name in the list of snapshots | a deletion | its files, and those that it borrows, stay until a note of that is a day old |
| `ended` in the list of files | a deleted snapshot that no restore reads | any file of it that would go stops the sweep |

**Fix.** A deletion first copies the head to `deleted/NAME.ID.MILLIS`. That is the positive evidence, and it also lets the snapshot be restored for a day, which limits the harm of a `DELETE` that a proxy held back.
A sweep that finds files with neither a head nor a note writes a nameless note, and any sweep that sees the head removes that. So one false answer, or a minute of them, frees nothing.
Notes only add to what is spared. The old argument for safety, which needs no clock, therefore stands, and the simulation gives each node a clock that is wrong by days.

Agreement on a snapshot's outcome (`Flags`) rests on missing names too, and cannot wait a day. So a node changes nothing on an NFS mount that caches them, by the table of mounts.
For other file systems, verification has each node look for the probe before it exists and after. A node may still restore from such a mount, since that may be an emergency.

**A wrong guess (369).** At first a deleted snapshot with no `ended` in the list of files got no day, so that a failed one was freed at once. A model's independent test hid that file, and the day was gone:
the same bug, one step on. Every deleted snapshot now has its day, and a blob that is listed and not found stops the sweep.

**And one more (441).** A model's independent test hid that file from the list and from reads at once. The deleted snapshot then kept its own folder, and lost what it had borrowed.
It now keeps all that its head says it may borrow, and if that cannot be read either, nothing is freed. The simulation hides each blob from both too.

That left pairs of names. With its end hidden, and its note or its head too, a snapshot was only a folder, and lost what it had borrowed. So did a live one, which nobody had noticed, and one whose end was hidden from its deletion as well, since the note then dropped its bases.
Such a folder may have borrowed anything, so it now holds up all freeing for its day, and a note keeps the whole head. The test hides every proper subset of a snapshot's blobs. With all of them hidden, the repository is one that never had it.
Searching the folder for manifests would hold up nothing, but would only move the bug to three names. The price is that a piece which lands after a purge, from the sender of a dead maker, holds up sweeps for a day, or until its folder is removed.

**Options.**
- *Undeleting* a snapshot would break the rule that a piece which nobody needs is never needed again. A restore from the note has no such race: at worst it fails.
- *A repository setting* for the day would be refused by 09c368c4 nodes during an upgrade. `?purge` needs no wire level, and also serves a repository that has no room for a note.
- *Asking twice* was no fix, since a cache repeats itself.

**Tests.** The script failed on 09c368c4 in both forms. `ArchiveSimulationTest` hides each blob in turn from reads and from lists. NFS itself was not run, nor the probe against a caching mount.

**Cost.** A deleted snapshot's own files stay for a day. A sweep makes one more list.

**An attempt that was undone.** To outlast two sweeps that both miss a name, a folder with an outcome and no client's note was kept until `_cleanup?purge`.
But a purge writes no note, so one that a loss of power cuts short leaves just such a folder, and it then stayed for good: `noDeletionAndNoLossOfPowerHarmsASnapshot` found the leak at its first seed.

**Left.** Files go if a snapshot is missing from the list of names in two sweeps a day apart, with none between, or if every one of its blobs is hidden at once while a base's day is over (`ArchiveSimulationTest.expectedToFail…`). Both take a store that denies a blob which it has. A 09c368c4 node that sweeps the same repository keeps no day.
