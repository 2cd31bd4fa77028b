# A loss that is known stops the index, and accepting it keeps what is sound

**How it showed.** At ba9da66c an index without replicas got an old disk back. SQL said "has lost writes", but health was green, `GET` gave the old version, and `if_seq_no` with a lost
version replaced another client's write (`repro/fixed/known_loss_leaves_documents_served.py`). And after one flipped byte in the last entry of an only replica's log, `accept-data-loss` left 0 of 199
sound documents (`repro/guards/one_bad_byte_empties_only_replica.py`).

## Finding the loss before anything is served

The assembler's ledger says what the last cut held. Only the assembler compared groups with it, half a second after they had begun to serve.

| option | why not, or why |
| --- | --- |
| Stop the index on the assembler's verdict alone | Writes and stale reads get through until then |
| Serve only once a later cut covers the index, as scans do | A group would wait for every other group of its index, against promise 8 |
| Each new leader asks for the ledger | Every election would need the metadata |
| **Each replica asks once it has opened, and after a recovery election** | Only those two events can lose a committed write. Followers are checked in the background, so an ordinary election asks nobody |

That is `Clearance`, with one call for all of a node's replicas (`LedgerChecks`). A leader that lacks something only keeps silent, since it may have been deposed. The verdict stays the assembler's, or that of
a learner whose entries are contradicted. It is logged in the metadata, so every node and every group of the index refuses. An unchecked leader moves no replica either.

Reading for holes found three.
- A replica noted a recovery election only if it was trusted then. One that was still recovering could win with a check from before the loss. Every promise is noted now.
- After the loss was accepted, a lost `_seq_no` came again in the same term, so the old condition still matched. So it did in a group that started empty. A group now serves in epoch *e* only from term *e* million.
  That needs nothing stored. It costs each group an election, of a second or two, at each `accept-data-loss`, and once at the upgrade for an index that has had one.
- A learner that was away during the override would have stopped the index again on its return. The override gives it up.

**What failed.** That election made `repro/fixed/accept_data_loss_in_a_move_stops_group.py` end red in one run of two. The script repeats the override without a pause. The other run's log showed it taking an only voter between two terms for a
group without a leader. By reading, that drops a newcomer, which the voter then adds all the same; the red run's logs were not kept. The override now waits for an only voter that is about to lead, and for a new voter that is about to be intact (`SurveyTest`).

**A survivor that stayed red.** One run of `repro/fixed/late_accept_data_loss_drops_writes.py` ended with the forced survivor waiting for its peers for good, though the command had answered 200. The voter that was given up had just returned, as a newcomer.
By reading, a roll call among the old voters was under way during the force. It then claimed, and its own promise ended its trust, while Ratis elected it alone, so no further roll was called. A round no longer claims once the voters have changed.
`OvertakenCanvassTest` shows that claim. That the run met this race is an inference, since the next run, on the same build, went well.

## Learners

We meant a learner to supply the writes by itself. Sending its snapshot to the voters before they elect does not work: a learner that has restarted has applied only its checkpoint. And no quorum waits for a learner, so nothing
shows that it has *every* write. Going on unasked could lose the rest in silence. So the index is red, and the override goes on from the learner if that has all that the leader has, and more. If no cut held the lost writes, and the voters took
new ones before the learner objected, the two have forked. The voters' writes stay then, and the learner's files go to `forgotten/`.

## Keeping what is sound

Cutting the log at the flaw and opening it would have been wrong. Shards commit ahead of the checkpoint, and would skip new entries under the numbers that they had seen. So `Salvage` makes a new replica beside the old: hard links to the sound shards, a replay
of the log as far as the flaw, and an empty log that begins above all of it. The old folder goes to `forgotten/`. Each damaged replica reports what it would keep, and it is preferred to intact ones only if it has all their writes and more.

| damaged | kept, of 30 documents in two shards (`SalvageTest`) |
| --- | --- |
| the entry of the 26th | 25, or 30 if the shards had committed them |
| the whole log, after the shards' commits | 30 |
| the commit mark, or the checkpoint's file | 30 |
| a shard, while the log still has its first entry | 30 |
| a shard's list of segments, later | the other shard |

Entries after a flaw are not replayed. That would show a state that never was: an update without the write before it, or a `create` that had been refused.

### A damaged shard

At first such a shard went on empty, for fear that its other segments would bring back versions that had been replaced. But nearly every byte on a disk is in a segment, so that was the usual outcome.
`repro/fixed/one_flaw_in_each_kind_of_file.py` flips one byte in indices of 3,101 documents.

| the byte is in | kept at 10d010e9 | kept by `Remnant` |
| --- | ---: | ---: |
| a file of rows that only a named cut sees | 0 | 3,101, and the cut is `damaged` |
| the newest segment, of 60 documents | 0 | 2,990 |
| the oldest, of 3,000 | 0 | 60 |

The fear was wrong: the commit itself lists the superseded rows, so without any one segment each document is as it was at that commit, or is missing.
Going back to just before the damaged segment was the other option. It would keep nothing when the flaw is in the oldest and largest, and would revive deleted documents. The log is still not replayed into such a shard.

The same script found `/_cat/indices` calling an index green that had lost writes, with the count of what was left. The cluster's health was red.

## A lone log without its mark

[Bug 5](bugs/05-flaw-in-the-last-log-file.md) left a flaw that looks like a tear, where the commit mark is missing. The mark is now written when the log is made, so a lone log without one is damaged. A log of an older build may never have had one. Its file of voters
has format 4 until the mark is on the disk, and until then it is refused only if it has a flaw too.

**Cost.** After a restart or a recovery election, a group needs the metadata's leader once before it serves. **Left.** Writes that no cut and no learner has held, if every disk that had them goes back (`StaleDiskTest.twoOldDisks…`).
