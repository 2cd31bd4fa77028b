# One lost shard made other indices keep all their superseded rows

Found by a model's independent test of the cluster.

**How it showed.** A node died with an index's only replica. After 8 million updates of another index, a sound node of 256 MB ran out of heap (`repro/fixed/lost_shard_makes_other_indices_keep_everything.py`).

**The cause.** The lost index's last cut stays on offer for 10 minutes, and has numbers for every index. All cuts on offer were exempt from [the bound on history](k65-held-cuts.md).

**The fix.** Only each index's newest numbers are exempt. Older ones are kept like those of a held cut, while there is room.

**The test.** `CutRetentionTest.theLastCutOfAnIndex…`.

**The cost.** Once that room is used up, a join of the lost index with the busy one fails, whatever its `max_staleness`.

**Read, and not staged.** Also outside the bound are the last 40 s of cuts, a shard's first minute, the hold of a named cut whose maker died, and a join index's lease.
