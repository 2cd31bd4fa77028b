# Replicas dropped cuts that queries still needed

Found by the outside check of f5f98ea.

**How it showed.** Two of a shard's replicas were cut off for 25 s, in turn, and then the third was killed. A transaction on a fourth node failed with "no longer has the cut"
(`repro/fixed/held_cut_lost_by_faults_in_turn.py`). And while one log entry was slow to apply, 104 of 123 queries failed so, with every node up (`repro/fixed/slow_entry_expires_newest_cut.py`, on f5f98ea).

**Cause.** Retention took silence for consent. A lease lapsed 20 s after it was last heard of, also if the replica was the one that could not hear. And only old cuts were leased, as if a young cut always had
recent numbers. While a leader is stuck in an entry, new cuts keep the numbers from before it, which the shards that have taken their part passed long ago.

**Fix.** [`KeptHistory`](../../cut/src/main/java/io/cutline/cut/KeptHistory.java) gives each of a node's replicas one lease, and replaces it once a second.

- It covers every cut that the node has had on offer, and every lease that it has heard of, in the last 20 steps. They are steps and not seconds, so a pause ends none.
- When a node is listed as down, or this one's newest cut is over 3 s old, what is covered just then is kept as a precaution. That ends 20 steps after the node is back.
- Replicas that are still recovering get the lease too. They used to have only their first minute.

**Bounds.** A dead node holds nothing, but cannot be told from a paused one. So a precaution ends after 10 minutes, or when half the spare disk has gone since it began. The oldest also ends when the node's
shards have had more writes since than the memtables' limit has room for at 64 bytes each, which is about 4 million for each GB of heap. The 64 bytes are an estimate from the data structures.

**Tests.** `CutRetentionTest`, in simulated time. The first form of the fix knew the spare disk only where a leader or a health call had asked for it, and `DataServiceTest.aNodeKnowsItsRoom…` guards that. `LargeClusterTest` now looks at the leases that are in force, since there always is one.

**Cost.** Shards keep about 20 s of superseded rows, not 10, and a cut that was released is kept 20 s longer at most. While a node is down they keep up to 10 minutes of them, which takes disk and which scans must skip.
That was not measured. No message or format changed.

**What is left.** A cut is still lost if its holder or all its replicas stay out of touch beyond those bounds. A replica that restarts has forgotten its precautions. A lease that is being renewed has no bound on its size, as before.

**Attacked.** Someone else killed one of three nodes under constant updates. On heaps of 256 MB, with 4.5 million updates in six minutes, no node ended, no write was refused, and 468 queries were right, the slowest in 2.3 s. On disks of 500 MB,
with 650 MB of updates and the node dead for four minutes, use was seen to reach 412 MB and then fell to under 290 MB, and nothing was refused. A restart beside a paused holder was not tried.

`LargeClusterTest`'s 40 s are as strict as its old 20 s, which bounded the last renewal of a lease that then lasted 20 s more. It fails if relays pass nothing on. It no longer shows that a lease has arrived within 8 s, only that it arrives in time.
