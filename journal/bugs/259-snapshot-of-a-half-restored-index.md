# A snapshot took an index that `cutline restore` had half filled

**Found by** a model's independent test of the operator's tools.

**How it showed.** The snapshot was a `SUCCESS`, and its restored index answered 503 for good (`repro/fixed/snapshot_takes_a_half_restored_index.py`).

**Cause.** A snapshot asked whether its indices were open, and not whether they were whole.

**Fix.** It asks both, on each side of its cut.

**Tests.** `SnapshotTest.anIndexThatHasOnlyPartOfABackupIsRefused`, and the script.

**Cost.** Such a snapshot gets 503 until the restore ends, or its index is deleted or left out.
