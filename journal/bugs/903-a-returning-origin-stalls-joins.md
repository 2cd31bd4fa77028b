# At real size, a node that returns stalls other nodes' joins (903, open)

Found by [the run of the whole](../the-whole-in-turn.md).

**How it showed.** Some 15 to 30 s after a killed node had started again, joins on other nodes took 1 to 2.5 s, for 4 to 10 s. In three turns p99 was 536, 2,179 and 1,409 ms, against 202, 322 and 580 in 5ab525a0. So it is older, and **has got worse.**
When a zone of 16 returned, p99 was 26 s for 40 s. When the zones restarted in turn for an upgrade, 1.2% of the joins were refused. No answer was wrong.

**The cause, in part.** The slow requests were scans of orders on sets that do not include that node. Each waited exactly 1 s without a core, on all three twins, which is `ClassFollower`'s wait for the suppliers' changes.
Dumps of a returned node's threads show up to 13 such polls in `OrderedColumns.get`, which was reading a column of its suppliers anew. So a cold replica takes questions that it cannot answer for seconds, and `KeyLookupService.replicasOf` asks replicas in a fixed order.

**Not known.** Why the hedge of `Questions` does not get round it. And why it is worse: a build without [the summary holder](../class-summaries.md) stalled about as few joins as 5ab525a0. A node's warm-up may now ask the holder, and no longer read its own suppliers.

**To try.** Have a replica decline a poll at once while it lacks those columns, or put nodes on probation last. Neither was tried.

**Test.** None. On small data those columns are read at once.
