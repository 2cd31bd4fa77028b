# One node's stalled log stopped all SQL

**How it showed.** An independent check of the core found it (`repro/fixed/stalled_log_reader_stops_all_sql.py`). Whatever read the log of the metadata's leader stopped reading. After that node's next line,
every query to every node failed for as long as the stall lasted, against promise 6.

**The cause.** A line was written on the thread that logged it, here the one that answers the nodes' polls. Raft's threads went on, so the node kept its lead, and every lease lapsed.
The threads of pings, takeovers and Ratis log too.

**The fix.** A node's standard error goes through `LogQueue`, which holds a megabyte and has a thread of its own. Beyond that it drops lines, and later says how many bytes. At exit it has 2 s to empty.

**The tests.** The script shows the bug on real nodes. `LogQueueTest` holds the queue to its rule. Three assertions that read a log at once now wait for the line, or for the node to stop.

**The cost.** A node that is killed, or runs out of memory, can lose the lines of its last moment. A log that stalls loses lines, where it used to stop the node.

**Attacked.** A real node whose log was a full pipe from its start, or a closed one, took writes, answered SQL, and ended within 4 s of SIGTERM. A bad setting and a port in use still gave their last lines. Nothing was found.
The three assertions ask for the same lines. Two now allow the line to come a little later, which a queue needs, and the one that forbids a line sees more of the log.
