# A backup of an earlier node was restored with other numbers

**Found by** a model's independent test of the operator's tools.

**How it showed.** This build's tool backed up a node of fd08bf64. After a restore at wire level 8, each `""` that had been NULL was its field's `null_value` (`repro/fixed/backup_of_an_earlier_node_fills_nulls.py`).

**Cause.** The restore went by the backup's format to learn what a mapping left unsaid. The format is the tool's, but the mapping is the node's.

**Fix.** The manifest has the cluster's wire level, read after the mappings, and the restore goes by that too.
To spell the option out in the backup was not chosen, since fd08bf64 does not know it, and such a backup is what one goes back with.

**Tests.** `BackupTest.anEmptyNumberKeepsItsMeaningAcrossWireLevels`, and the script.

**Cost.** One more request.
