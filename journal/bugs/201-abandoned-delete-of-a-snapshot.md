# An abandoned `DELETE` deleted the next snapshot of that name

Found by a model's independent test of the fixes to late requests.

**How it showed.** `repro/fixed/stalled_store_lets_an_abandoned_delete_through.py` and `repro/fixed/abandoned_delete_removes_the_next_snapshot.py`: a success was gone, though the deletion's client had hung up before it was made.

**Cause.** The deletion changes no metadata, so it missed [the check for a client that has gone](122-abandoned-delete.md). It resolves its names after waiting for the metadata and for the store.

**Fix.** It asks for its client once the names are resolved. From there it goes by the snapshots' ids, which are never used again.

**Test.** `AbandonedSnapshotDeletionTest`.

**Cost.** None.
