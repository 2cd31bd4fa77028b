# A new field kept a statement from its second run (part of K59)

Found by the developers, by reading.

**How it showed.** A subquery failed for a row that never reached it, if its index gained a field during the first run.

**The cause.** The second run was planned by the newest mappings, and was given up if they differed from the first's.

**The fix.** It reads the first run's cut, and is now planned by the first run's mappings.

**The test.** `SessionPlansTest.aSecondRunIgnoresTheFieldsThatCameDuringTheFirst`.

## Large inputs, aliases and views

The second run also gave up after 5 million rows (`repro/fixed/k59_second_run_gives_up.py`), and if an alias or a view had changed. It now has no bound but the timeout, and is planned by the first run's names too.
`RowByRowTest.aSecondRunTakesAnyNumberOfRows` replaces a test that required the error, and `SessionPlansTest.aSecondRunHasTheAliasesOfTheFirst` is new.

**The cost.** A real error that few rows of a large table have now takes longer to come. Six million rows took 2 to 3 s. A timeout names the first run's error.

## An error after 16 MB

It stood, since rows had been sent (`repro/fixed/k59_error_after_a_large_answer.py`).

**The fix.** A statement whose subqueries can fail late keeps a count and a 64-bit digest of the rows that it has sent. The second run takes over if it begins with those very rows, in any order. The client then has exactly that run's answer.

**The tests.** `SentRowsTest`, and `RowByRowTest.rowsAreHeldBackAndNoneIsSentTwice`, which used to require the error. It now requires every row once, and a real late error.

**The cost.** Such statements hash each row, and a real late error comes only after a second run. Neither was timed. An idle cursor keeps one batch after such an error.

**Left.** If the second run begins with other rows, the error stands. Shards answer in no fixed order (`SentRowsTest.expectedToFail…`), though `repro/open/k59_error_in_an_unordered_answer.py`, which failed before, passed its one run with 16 shards on one node. These ways were weighed, and none was built:

| option | against it |
| --- | --- |
| Hold the whole answer on disk | A cursor would wait for the last row, and an answer larger than the disk would fail |
| Change to the second plan at 16 MB | Every large export with a sum in a subquery would scan its inner table once for each 65,536 rows |
| Skip each sent row wherever it comes | Every export would keep a hash of each row, and hold back new rows until it had met them all |

A subquery that reads a recursive query's own rows still has no second run.
