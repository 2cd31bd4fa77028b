# A backup of wire level 8 had other numbers if it was restored before `finish-upgrade`

**Found by** a model's independent test of the operator's tools.

**How it showed.** Each `""` that had been its field's `null_value` was NULL (`repro/fixed/restore_below_level_8_drops_null_values.py` of 09c368c4). By reading, dates could move too.

**Cause.** Level 7 reads the same mapping and source otherwise, and a backup did not know its level.

**Fix.** It [now does](256-backup-of-an-earlier-node.md). A restore refuses a later level before it creates anything, as that of a snapshot does.

**Tests.** `BackupTest.anEmptyNumberKeepsItsMeaningAcrossWireLevels`, and the script.

**Cost.** Such a backup is refused even if none of its values would differ.
