# A brief disk error left a replica closed for good

**How it showed.** An independent check of the core found it (`repro/fixed/brief_disk_error_wedges_replica.py`). A read of a log file failed while its replica was being closed. One core spun, the close never returned,
and the replica stayed closed until the node was restarted. The other cases were found by reading Ratis 3.3.0. The second and third were then staged. The last two were not: their tests check the mechanism.

**The causes.**
1. As it closes, Ratis reads its log up to the commit index. If a read fails, its applying thread neither goes on nor stops. If Ratis had begun the close itself, we gave up waiting after 10 s, with the folder still locked.
2. Ratis waits only 3 s for its writing thread. Then it frees that thread's buffer and unlocks the folder. A writer that the disk had held up could create, rename or cut files beside the next run.
3. Ratis ignores a truncation that fails, and begins a new file inside the old one's range. Its next write fails a check, so nothing is acknowledged. But the two files overlap, and the replica counted as damaged.
   That used up the one disk that may be lost.
4. A leader that cannot write closes its log alone, on the writer's thread. It holds the log's lock there while it waits for the thread that evicts, which may be waiting for that lock. We stopped that thread first only when all of Ratis closed.
5. After a sync that failed, Linux still shows the bytes but counts them as written. The reopened replica read those entries, synced nothing, and could acknowledge them though they were not on its disk.

**The fix.** `RatisThreads` tells the applying thread to stop where it is, and makes a close wait for the writer. `RatisRun.close` returns only once Ratis has closed.
`LogFolder` drops a file that has no entries and begins within another. The entries that were to go come back, as after a crash just before the truncation, and the leader truncates them again.
`Applier.notifyLogFailed` stops the eviction. When a log is opened, its last file's entries past the commit mark are written again before it is synced.

**Read and found sound.** A failed write, sync, rename or new file reaches `notifyLogFailed`, or closes Ratis, which the upkeep notices. After a truncation Ratis counts some entries as synced too soon,
but never the last of an append, and the reply waits for that one.

**The tests.** All of `ClosingTest`, `DamageTest.aTruncationThatFails…` and `DamageTest.entriesThatMayNeverHaveBeenSynced…` fail without the fix.

**The cost.** A close lasts as long as the writer's call to the disk hangs. An opening writes at most one log file again, and mostly nothing. We reach into three more private fields of Ratis.

**Attacked.** Three nodes under load met 13 faults, most of them of the disk (`promise_check.py`, seed 620), and every promise that was exercised held. A lone node lost none of 993 writes in ten rounds: six power cuts just as its log was being opened and written again,
three after failed syncs, and a start on a full disk, where it serves nothing until there is room, as on bcb5404. An index was deleted three times beside a hung disk: the closes ended with the hang, or the node with SIGTERM.
That stop took 15.4 s, which is over the promised 15, and as long on bcb5404. The dropping of an overlapping file and the stop of eviction were only read, and no file system that copies on write was tried.
