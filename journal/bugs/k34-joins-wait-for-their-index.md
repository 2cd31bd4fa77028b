# K34: joins timed out while their join index was being built

Found by a model's reading of the journal, and seen in both runs at real size.

**How it showed.** The first joins waited 2 to 4 minutes. One with a shorter `statement_timeout` failed, however soon it could have ended by its keys.

**Cause.** Three loops waited for as long as a node said that a build was worth it: `IndexJoinTask` for a join index, `SelectTask` for a first numbering,
and `LocatedScan` for either. That is up to ten minutes, and none knew the statement's time. A large query kept one of the two places for large queries meanwhile.

**Fix.** A query has one *patience*: a quarter of the time that it has left when it starts, and at most 30 s. What remains of it goes with each request, through relays
and to the tasks of a divided join. When it is spent, nodes decline, and the join goes by its keys. It is spent at once when another query waits for this one's place.
The pauses between tries after an ordinary decline take at most half as long.

**Tests.** `PatienceTest` has indices that never come. `SessionTest.aQueryWaitsForAJoinIndexOnly…` and `AdmissionTest.aBigQueryKnowsWhen…` show where the patience comes from.

**Cost.** Two skippable fields at wire level 8, so workers wait as before until `finish-upgrade`. Joins by keys take cores from the build: with no waiting at all it
[took 101 s in place of 56](../fitting-a-node.md#the-first-build). A join that cannot end by its keys in the rest of its time now fails, where waiting might have saved it. Neither was timed at real size.

**Left.** A worker still waits up to a second to learn new numbers, and half a second for a small shard's first ones, whatever the timeout.
Those waits usually take milliseconds, and to cut them short would send ordinary joins to their keys.
