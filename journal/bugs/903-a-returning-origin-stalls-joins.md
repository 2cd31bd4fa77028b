# At real size, a node that returned stalled other nodes' joins (903)

Found by [the run of the whole](../the-whole-in-turn.md).

**How it showed.** Some 15 to 30 s after a killed node had started again, joins on other nodes took 1 to 2.5 s, for 4 to 10 s. In three turns p99 was 536, 2,179 and 1,409 ms, against 202, 322 and 580 in 5ab525a0.
When a zone of 16 returned, p99 was 26 s for 40 s. When the zones restarted in turn for an upgrade, 1.2% of the joins were refused. No answer was wrong.

The slow requests were scans of orders on sets that do not include that node. Each waited exactly 1 s without a core, which is `ClassFollower`'s wait for the suppliers' changes.
Dumps of a returned node's threads show up to 13 such polls in `OrderedColumns.get`, which was reading a column of its suppliers anew.

**The causes.** They were found by reading.

1. A start laid out only the columns of an epoch's order. The first question for any other laid it out, shard after shard.
2. `Questions` left a node only when it was *silent*. One that answered probes and sat on the question was waited for, for up to 10 s. It also asked a node on probation as readily as any.
3. Those who waited for the layout each held a core, so eight polls stopped all that node's queries.
4. Only an index of 8 million rows on a node counted as warming, and a real node has 3.75 million suppliers. So their scans were never declined, `/_ready` did not wait for them, and twins told each other nothing about them.

The replay runs as upkeep, and so does not use [the holder](../class-summaries.md). But it ends 20 s after the start, which is about when real shards open. We did not find out why the holder made this worse. A guess: before, every coordinator's scans and shadow requests laid those columns out, on all cores at once, sooner than the polls came.

**The fix.**

1. Twins tell each other which columns they are asked for, and lay them out in the background. That also serves a node with an empty disk.
2. A replica of a large origin declines a poll or a page while it lacks a column, and sets about laying it out. If no replica answers, the worker asks again and *insists*. An earlier build never insists, so this works during an upgrade.
3. A scan or a summary is declined while the numbers are opening, or one of its columns is on its way. An index counts as warming from 500,000 rows on a node.
4. Any question goes last to nodes on probation. After 100 ms it goes to the next node too, within the hedges' budget, and the loser is passed over for 5 s. A summary's holder is left in the same way.
5. Waiting for another's layout takes no core.

Beside that, a holder is no longer asked while all the replicas of one of the origin's groups are suspect. It had added 0.5 s before such a query failed.

**Tests.** `QuestionsTest`, `ShardInquiryTest`, `ColdOriginTest`, and `ClassJoinTest.aColdReplica…` and `noHolderIsAsked…`.
`returning_origin_stalls_joins.py` returns each of three nodes with 3.75 million suppliers in turn, beside 30 joins a second. It ran once on each build, on eight shared cores. The slowest joins on other nodes took 1,108, 1,045 and 1,549 ms before, and 609, 271 and 225 ms after. Only four joins stalled before, so it shows the wait of 1 s, and not how many meet it at the real size.

**At the real size,** on 12 machines, a zone's return gave a p99 of 1,072 and 1,102 ms in two spells of ten seconds before, and of 494 and 542 ms after. Each ran once.

**What stays.** In that run, once the ports had opened, four queries on other nodes took over 300 ms, and none over 480. All the other slow ones had gone to a returned node, whose ports open after 20 s, half a minute before its join indices are back. Most took under 2 s, and two took 7.6.
Those two spent 2 and 5 s of their coordinator's own CPU between the scan of orders and the fetch of suppliers, while it was still reading its join indices. We did not find out on what. `/_ready` is meant to keep clients away meanwhile.
A node that has just started also has no record of who else has, so it puts nobody on probation. Two queries of the replay, which is not hedged, waited 5.9 s for a scan of suppliers on another such node.

**Cost.** A column that one replica is asked for is laid out on all three, unless their numberings are short of room. A large origin's first poll takes three more calls. Three skippable fields are new at level 10.
