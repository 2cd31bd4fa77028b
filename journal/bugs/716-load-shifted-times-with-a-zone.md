# `load --date-format` stored other instants than the file's

**Found by** a model's independent test with outside files. `10:00:00 +0800 CST` was stored as 15:00 UTC, and `BST` as UTC.

**Cause.** `load` had rules of its own for zones. It took the JDK's guess at a region before the offset beside it, and the earlier of a repeated hour.

**Fix.** The nodes' `DateFormats` moved into `core`, and reads every pattern. `load` only adds to the pattern's parser: either case, a time after a day, and the century of `yy`. What a node finds ambiguous, such as `IST`, is refused.

**Tests.** `DataFileTest.aPatternGivesTheInstantThatANodeWouldOrNone`, `SpelledTablesTest` and `load_shifts_times_that_name_a_zone.py`.

**Cost.** A cell that is not ISO 8601 is parsed twice, once to see without an exception whether it has the form. `load --propose` of 200,000 rows with one such column among six took 15.1 and 15.5 s of CPU, against 12.0 and 12.5 s at 5ab525a0, run in turn on a busy machine. With `--date-format` it took 16.1 and 17.0 s, against 12.5 and 13.0 s.
