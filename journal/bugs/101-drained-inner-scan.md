# A large join repeated or lost rows

Found by a model's independent test of fd08bf64.

**How it showed.** `divided_left_join_repeats_rows.py` and `divided_join_loses_rows.py` gave a million rows, or 575,692, for 700,000.

**The cause.** A task with a full reply drained any scan that began at cursors, also the one that reads what a join index declined. Those cursors passed for the task’s own.

**The fix.** Only the input of a resumable task gets a `Chunk`. Any other scan or task that ends early, and a cursor that goes back, fails the query.

**The test.** Both scripts say `ok`. `RepeatedWorkTest.aTaskThatCannotBeResumedReadsAllThatWasDeclined` gave 37,272 rows for 30,000 without the fix.
An earlier test counted the pages of all tasks together, reached the path only now and then, and was dropped. This one declines once a task asks for its second page.
[`TunedPlansTest`](../turned-knobs.md) finds the bug too.

**The cost, and what is left.** No format changed. During an upgrade, an older node can still make the mistake. A newer coordinator then fails the query.
