# A backup's mapping was older than its cut

Found by a model's independent test of backups and snapshots, at fd08bf64.

**How it showed.** `repro/fixed/backup_lacks_fields_of_its_documents.py`: a restored index lacked fields of its documents, and `_delete_by_query` deleted what it should have spared.

**Cause.** `backup` read mappings, aliases, views and templates before it took its cut, and each index's at another time.

**Fix.** It reads them at its first row, which shows that the cut is taken, from a node that has just caught up with the metadata. All aliases are read in one request, on both sides of the cut,
and it starts again if they differ. Snapshots and named cuts now share one rule for their aliases, in `CutCatalog`.

**What was not done.** They still ask the leader for their state, and do not use `CutCatalog.after`. Below wire level 8 that gives only a lower bound, which is too little for a copy that is taken during an upgrade.

**Tests.** `WholeCopiesTest.whatIsDefinedJustBeforeABackupsCut` and `anAliasThatMovesAsABackupTakesItsCut`, which act at an exact request of the tool.

**Cost.** Two requests. A backup fails if the aliases change around each of ten cuts, as a snapshot does.

**Left.** An earlier backup keeps the mapping that it has. Mapping a missing field after the restore gives it its values.
