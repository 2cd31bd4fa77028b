# A held cut was lost in restarts, or ended its node

Found by a model's reading of [bug 45](45-held-cut-lost.md) (K65), and then staged.

## Restarts

**How it showed.** A transaction's node was paused, and the shard's replicas restarted in turn. A minute later the cut was gone (`held_cut_lost_by_restarts.py`).

**The cause.** A precaution for an absent node keeps what was needed when it went, and a node that has just started knows of no such need. One that had had no cut yet did not even count itself as out of touch.

**The fix.** Until its first cut, a node takes all that its replicas have to be needed, and itself to be out of touch. Nothing has to be stored, since a shard's files already say how far back it can be read.

## No bound

**How it showed.** A transaction stayed open while 5,000 documents were rewritten flat out. After 8 million updates and two minutes, a node of 256 MB ran out of heap (`held_cut_outgrows_its_node.py`).

**The cause.** Each superseded row takes some heap, and only precautions were bounded.

**The fix.** Each shard counts the rows that a number makes it keep (`Churn`), and [weighs them](254-small-updates-end-a-held-cut.md). When a node's are over its room, the index that keeps most loses the oldest eighth of its history, each second until they fit. Younger cuts and other indices are spared, and a scan goes to a replica with more room.

The precautions' measure would not do. It counted every write, so a load of new documents would have ended a transaction that cost nothing. Precautions now use the estimate too, and so last longer. Their allowance of 64 bytes a row is far above what the run showed, so a known holder gets three times as many rows.

**The tests.** `CutRetentionTest` and `ShardLifeTest.aLeaseCosts…`.

**The cost.** A transaction beside very heavy updates can now fail within its 10 minutes, where its node might have lived. A node that starts while another is down keeps its history for up to 10 minutes. No format or message changed.

**What is left.** No node can keep more than it has room for, so promise 8 comes before the 10 minutes. Rows that were superseded before a shard opened are not counted.
