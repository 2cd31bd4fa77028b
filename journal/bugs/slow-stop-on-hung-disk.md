# A node whose disk hung took over 15 s to stop

**How it showed.** An independent check of the fixes to closing found it. The node ended 15.4 s after SIGTERM, in six runs of six, where the manual says 15.

**The cause.** It waited the whole 15 s for a close that hung, and the exit came on top.

**The fix.** It waits 14 s, which include the emptying of the log's queue.

**The test.** `repro/guards/sigterm_on_hung_disk_outlasts_limit.py` fails without the fix. It needs root and a quiet machine, so there is none in `bin/test`.

**The cost.** A close has a second less for its checkpoints, whose entries are then replayed at the next start.

**Attacked.** Someone else read the change and found no fault. A node stopped in 14.4 s with hung syncs, and also with its writes and its log hung.
