# An answer was older than `max_staleness` allowed

**How it showed.** Once in a fault check, by 439 ms. With `max_staleness` at the median age, 96 of 775 and 143 of 753 answers were over it, on a shared core. Their rows were right.

**The cause.** `CutBoard` tested the age when it granted the cut. The statement read the age again after its thread had woken, and added 1. And a cut from after the query began was granted at any age, which was then reported.

**The fix.** An answer reports the age at the grant, and never more than the limit, plus any time that the clock has since been found to have lost. That keeps the promise, which counts from when the query began:
the query had begun by the grant, and a cut from after that holds every earlier write whatever its age. Later statements of a transaction report the age of their own time.

**The test.** `CutServiceTest.aQueryIsToldNoAgeOverItsMaxStaleness…`, which failed with the age read afresh.
