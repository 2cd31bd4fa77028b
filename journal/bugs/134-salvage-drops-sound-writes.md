# Salvage dropped sound segments and logged writes

**Found by** a model's independent test of the cluster, from two known losses.

**How it showed.** A flaw in `segments_N` cost 2,950 sound documents. One in a small segment cost 100 logged writes, and brought back 50 deleted documents.

**Cause.** Only the commit says which segments count, and Lucene cannot read it if one `.si` file is damaged. The log was not replayed into a damaged shard.

**Fix.** Each commit has a `SpareCommit`, and `DamagedCommit` reads past a damaged `.si`. `PartialReplay` replays the log over the sound segments, and keeps bounds on how far its numbers differ from the first run's, so that conditions still hold. Rebuilding the commit from the segments was rejected untried: they do not say how far in the log they reach.

A flaw in the log cost every later entry too. The reader now looks for the next entry with a right checksum, and `PartialReplay` applies the rest. Its pins are left out, since their numbers no longer mean the same rows.

**Test.** `SalvageTest` and `one_flaw_in_each_kind_of_file.py` no longer allow these losses. `k1_k2_salvage_drops_sound_writes.py` showed them.

**Cost.** One more small file and sync for each commit of a shard. It was not timed.

## Refused writes

The log has no outcomes, so a write that a lost document had refused took effect: an older external version, a second `create`, or a stale condition.

**Fix.** A replica notes each refusal in `refusals/` before it answers (`Refusals`), and `PartialReplay` leaves those writes out. A checkpoint deletes the notes that it covers.

| option | why not |
| --- | --- |
| Drop each write whose outcome is in doubt | It loses confirmed writes |
| Put outcomes in the next entry | It needs a wire level, and the last entry's would be missing |

**Test.** `SalvageTest.aWriteThatALostDocumentHadRefusedStaysRefused`, for a segment and for an entry. Both failed without the fix.

**Cost.** One append and sync on each replica, for each entry that has a refusal. At first only a group of one synced, so a loss of power could take the others' last notes (`GroupCopyTest.aRefusalIsSynced…`).

**Left.** Each of these takes a second fault, or an earlier build. A note may itself be damaged, or find the disk full. A follower has none for the entries that it had yet to apply.
What was damaged before this version first opened it has neither notes nor a spare.
`salvage_without_its_notes_applies_a_refused_write.py` shows the first. No fix was tried: with both the document and the note gone, nothing on that disk says that the write was refused, and to drop each write in doubt loses confirmed ones.
