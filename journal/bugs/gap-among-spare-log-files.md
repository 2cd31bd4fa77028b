# One failed deletion of a log file left an index red

**How it showed.** An independent check of the core found it (`repro/fixed/failed_log_deletion_leaves_index_red.py`). One `unlink` of an old log file failed. At the next start the replica counted as damaged,
and an index without replicas stayed red with every write on its disk. With replicas, it would have used up the one disk that may be lost.

**The cause.** Ratis ignores a failed deletion, and later deletes the files after it. `LogFolder` took every gap for corruption, though this one lay wholly before the checkpoint.
So it did with a flipped byte in such a file.

**The fix.** The files before the one that holds the checkpoint's entry are only spares for followers. They are now dropped up to their last gap or flaw, once the rest of the log has passed its checks.
That also opens folders that have such a gap already.

**The test.** `DamageTest.aGapOrAFlawAmongTheSpareFiles…` fails without the fix. `otherDamageIsCorruption` is unchanged.

**The cost.** A follower that needed those files gets a snapshot. A file whose deletion failed stays on the disk until the next start.

**Attacked.** A real node's log of twelve files had one file removed, flipped or cut short, in 19 ways. The 11 before the checkpoint's file opened with all 2,480 documents, and the other 8 stayed red with no file deleted.
Files that overlap, which no ordinary fault should leave, were not tried. By the code, a stray one that starts within the open file and before the checkpoint would leave only the commit mark to keep the open file.
