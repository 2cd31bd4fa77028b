# A join lacked a write whose refresh had succeeded (800)

Found by a model's independent record of clients, with `refreshed_write_is_missing_from_a_join.py`.

**How it showed.** `suppliers` had lost its majority, so cuts left it out. A write to `orders` with `refresh=wait_for` got a plain 201, and a join of the two then answered without it, from a cut that was 8 to 13 s old.

**The cause.** A refresh waits for a cut with the written index, and a query takes the newest cut with all of its own. Nothing told the query of the refresh.

**The fix.** The inquiry that a refresh sends to every node names the indices, each with its cut. A node then takes no earlier cut for a query of one. So the join waits for a cut with both, and fails if none comes.
That also covers a node which missed the cut, and confirmed with a later one that leaves the index out. The writers of one cut still share one inquiry.

A model's independent test then began a transaction on the stale index alone, and joined the other afterwards (860). So an older cut is handed out without the indices that were refreshed since.

**Test.** `CutServiceTest.aJoinWithAnIndexThatCutsLeaveOutTakesNoCutFromBeforeARefresh`.

**The cost.** While cuts leave one index out, its joins with an index that is being refreshed wait or fail, where they had been stale. The names travel from wire level 10 on.
