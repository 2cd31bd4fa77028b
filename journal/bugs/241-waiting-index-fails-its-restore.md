# Two brief outages failed the restore of an index that had only waited

Found by a model's independent test of the operator's tools. It is a hole in the fix of [158](158-restore-fails-after-passing-faults.md).

**How it showed.** S3 answered 500 twice, for 15 s each and 70 s apart. Five of six indices stayed red for good (`repro/fixed/waiting_index_fails_its_restore.py`).

**The cause.** An index's minute of errors ended only with a piece of that index. After the first outage most waited for a stream, and that counted as failing.

**The fix.** Any piece from the repository ends the minute for all its indices, except for one whose own pieces are damaged or missing.

**The test.** `SetbacksTest.anIndexThatWaitsForItsTurn…`.

**The cost.** An index that keeps getting other errors is given up only after the rest have been fetched.
