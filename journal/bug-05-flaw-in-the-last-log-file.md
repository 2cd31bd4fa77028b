# One flipped byte dropped every later write

**How it showed.** One byte was changed in the newest log file of an only replica. It started green, with 10 of its 200 acknowledged documents, and
gave their numbers out again (`repro/flipped_log_byte_drops_acknowledged_writes.py`).

**The cause.** Any flaw in the last file was taken for a tail that a power cut had torn, and the file was cut there.

**The fix.** The file alone cannot tell the two apart. Unsynced pages reach the disk in any order, so sound entries may follow a tear, and calling that damage
would leave groups red after a plain power cut. Nor does anything follow a flaw in the last entry, or a file that is short or missing. So each replica
keeps a `CommitMark`: the index of the last entry that it applied, written before anyone hears of that entry. Ratis commits only what the replica has synced, so
a log that ends before the mark is damaged. Nothing is then changed. The replica is rebuilt if its peers have every write, and otherwise stays red.

The mark is never synced, as it may safely be too low. When a tail past the mark is cut off, the file is first copied to `torn-after-N` beside the log, and a warning names it.

**Tests.** `DamageTest.aFlawAmongCommittedEntriesIsCorruptionAndNothingIsCutOff` flips the header, early, middle and last entries, halves the file and deletes it.
`aTornTailIsCutOffAndFetchedAgain` has the tear. The script now finds the index red, with the reason among the health's problems.

**Cost.** An unsynced write of 16 bytes for each log entry, which was not timed, and one new file that older builds ignore. A voter with such a flaw is rebuilt
whole, where it used to fetch only the tail. A file-by-file copy of a running node's folder may be taken for a damaged one.

**Left.** After a power cut the mark may be as old as the kernel's write-back, about 30 s, and a folder of an older build has none until its first entry is applied.
Damage past the mark is then still cut off with only the warning and the copy.
