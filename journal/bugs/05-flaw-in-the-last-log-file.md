# One flipped byte dropped every later write

Found by the outside check of f5f98ea.

**How it showed.** One byte was changed in the newest log file of an only replica. It started green, with 10 of its 200 acknowledged documents, and
gave their numbers out again (`repro/fixed/flipped_log_byte_drops_acknowledged_writes.py`).

**The cause.** Any flaw in the last file was taken for a tail that a power cut had torn, and the file was cut there.

**The fix.** The file alone cannot tell the two apart. Unsynced pages reach the disk in any order, so sound entries may follow a tear, and calling that damage
would leave groups red after a plain power cut. Nor does anything follow a flaw in the last entry, or a file that is short or missing. So each replica
keeps a `CommitMark`: the index of the last entry that it applied, written before anyone hears of that entry. Ratis commits only what the replica has synced, so
a log that ends before the mark is damaged. Nothing is then changed. The replica is rebuilt if its peers have every write, and otherwise stays red.

Among several voters the mark is not synced, as it may safely be too low. When a tail past the mark is cut off, the file is first copied to `torn-after-N` beside the log, and a warning names it.

**Tests.** `DamageTest.aFlawAmongCommittedEntriesIsCorruptionAndNothingIsCutOff` flips the header, early, middle and last entries, halves the file and deletes it.
`aTornTailIsCutOffAndFetchedAgain` has the tear. The script now finds the index red, with the reason among the health's problems.

**Cost.** An unsynced write of 16 bytes for each log entry, which was not timed, and one new file that older builds ignore. A voter with such a flaw is rebuilt
whole, where it used to fetch only the tail. A file-by-file copy of a running node's folder may be taken for a damaged one.

**Attacked.** Someone else cut a lone node's power eight times under load, four of them with the marks forced to disk first. It always came back whole. Two holes were closed.

After a power cut the mark may be 30 s old, and a folder of an older build has none, so rot past it was still cut off. The log is written in order over zeros, so a torn entry runs past the
file's end or into zeros that last to the end of a sector. On a lone voter any other flaw is now damage (`DamageTest.withoutItsMarkALoneVoterStillTellsRotFromATear`, which also tears the file at every
byte). A file system that shows old data after a crash, as ext4 may with `data=writeback`, can so leave a lone node red.

A log folder that vanished before the first checkpoint gave an empty, green index. That is damage too (`RecoveryTest.aLogThatVanishes…`).

**Damage that looks like a tear,** such as a sector of zeros, was still cut off if a power cut had also set the mark back. So a lone voter now syncs its mark before it tells anyone of an entry. Whatever it
acknowledged lies within the mark, and a flaw there is damage, however it looks. `DamageTest.aLoneVoterSyncsItsMark…` counts the syncs, and failed without them. We did not cut real power for this.

That costs a group with one voter a second sync, after the log's, for each batch of committed entries. On a busy machine, one client's median write to one node took 33 and 38 ms, against 29 and 33 ms on f5f98ea. Throughput was not timed. Groups with more voters are as they were.

**With no mark** such a flaw was still cut off. Now a lone voter then takes no flaw for a tear (`DamageTest.withoutItsMarkALoneVoterTakesNoFlawForATear`). `flipped_log_byte_drops_acknowledged_writes.py mark` damages both on a cluster of one node.
