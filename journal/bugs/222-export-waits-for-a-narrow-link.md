# An export never left a node whose link had narrowed

Found by a model's independent test of joins and cuts.

**How it showed.** One node's link fell to 100 KB a second during a divided export. That stopped at 400,000 of 600,000 rows and ran into its timeout, though the other nodes had every shard (`export_waits_for_a_narrow_link.py`).

**The cause.** A task that had given one chunk was never overdue again, and its node still answered probes.

**The fix.** Each chunk is timed from its own first call. It is overdue after five times the longest chunk of the middle task.

**The test.** `StragglersTest.aLaterChunkIsTimedFromItsOwnCall`.

**The cost.** A later chunk that is merely much slower than the others now runs twice, within the budget for hedges.
