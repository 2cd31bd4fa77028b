# A new field kept a statement from its second run (part of K59)

Found by the developers, by reading.

**How it showed.** A subquery failed for a row that never reached it, if its index gained a field during the first run.

**The cause.** The second run was planned by the newest mappings, and was given up if they differed from the first's.

**The fix.** It reads the first run's cut, and is now planned by the first run's mappings.

**The test.** `SessionPlansTest.aSecondRunIgnoresTheFieldsThatCameDuringTheFirst`.

## Large inputs, aliases and views

The second run also gave up after 5 million rows (`repro/k59_second_run_gives_up.py`), and if an alias or a view had changed. It now has no bound but the timeout, and is planned by the first run's names too.
`RowByRowTest.aSecondRunTakesAnyNumberOfRows` replaces a test that required the error, and `SessionPlansTest.aSecondRunHasTheAliasesOfTheFirst` is new.

**The cost.** A real error that few rows of a large table have now takes longer to come. Six million rows took 2 to 3 s. A timeout names the first run's error.

**Left.** An error after 16 MB of the answer stands (`repro/k59_error_after_a_large_answer.py`). These ways were weighed, and none was built:

| option | against it |
| --- | --- |
| Hold the whole answer on disk | A cursor would wait for the last row, and an answer larger than the disk would fail |
| Change to the second plan at 16 MB | Every large export with a sum in a subquery would scan its inner table once for each 65,536 rows |
| Run again, and skip what was sent | Shards answer in no fixed order, so every export would have to keep its rows |

A subquery that reads a recursive query's own rows still has no second run.
