# A deletion of snapshots took those that it excluded

Found by a model's independent test of the operator's tools. The code is in fd08bf64 too.

**How it showed.** `DELETE /_snapshot/r/*,-monthly-*` answered 200, and deleted the monthly snapshots too (`repro/fixed/snapshot_delete_ignores_its_exclusion.py`).

**The cause.** Among indices a minus takes names away. Among snapshots it was part of a pattern that matched nothing.

**The fix.** Lists of snapshots, templates, named cuts and aliases go by the rule of searches (`Glob.selects`). An exclusion without a star must name a snapshot, so a misspelling deletes nothing. It has no cost.

**The test.** `SnapshotTest.aDeletionSparesWhatItExcludes`.
