# A lost shard made the others of its index keep all their superseded rows

Found by a model's independent test of the fix of [262](262-lost-shard-makes-others-keep-everything.md).

**How it showed.** One of an index's three shards was lost. After 7.4 million updates of another, a sound node of 256 MB ran out of heap (`repro/fixed/lost_shard_makes_its_siblings_keep_everything.py`).

**The cause.** Each index's newest cut was exempt from the bound on history, however old it was.

**The fix.** It is exempt only until it is 10 s old, and for the usual 40 s after that. Then it is kept while there is room.

**The test.** `CutRetentionTest.theLastCutOfAnIndex…` failed without the fix.

**The cost.** Once that room is used up, a query of the index fails, whatever its `max_staleness`.
