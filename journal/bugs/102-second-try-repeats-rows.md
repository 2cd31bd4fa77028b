# A join with LIMIT gave rows twice

Found by a model's independent test of fd08bf64.

**How it showed.** `join_with_limit_repeats_rows.py` gave 50 rows for 30.

**The cause.** A try by numbers was repeated into a table that held the rows of the first.

**The fix.** Each try fills its own table. `Tentative` fails a query whose work would start over after a row has left it.

**The test.** `RepeatedWorkTest`, where a `Knob` lets a small index try again. [`TunedPlansTest`](../turned-knobs.md) finds the bug too.

**The cost.** No format changed.
