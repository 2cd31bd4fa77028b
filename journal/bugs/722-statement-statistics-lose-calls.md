# `pg_stat_statements` lost calls, from five nodes on (722)

**Found by** a model's independent test of the clients (`statement_statistics_lose_calls.py`).

**How it showed.** Five nodes each ran 950 shapes once. The table had 4,000 of 4,750 calls, and no row said so.

**The cause.** Each node sent only its dearest shapes, up to an equal share of 4,000.

**The fix.** Each sends all that it keeps, and `CostTotals` adds the replies up as they arrive. It holds 10,000 shapes. A shape that finds no room is left out whole, so no count is too low, and a row says that there are more.

**Tests.** `ClusterActivityTest.everyNodesCallsOfEveryShapeAreAddedUp` and `shapesThatAreLeftOut…`.

**Cost.** A query of the table receives up to 1,000 shapes from every node.
