# A new field kept a statement from its second run (part of K59)

Found by the developers, by reading.

**How it showed.** A subquery failed for a row that never reached it, if its index gained a field during the first run.

**The cause.** The second run was planned by the newest mappings, and was given up if they differed from the first's.

**The fix.** It reads the first run's cut, and is now planned by the first run's mappings.

**The test.** `SessionPlansTest.aSecondRunIgnoresTheFieldsThatCameDuringTheFirst`.

**The cost, and what is left.** No format changed. [The other bounds of a second run](../second-runs.md#left) stand.
