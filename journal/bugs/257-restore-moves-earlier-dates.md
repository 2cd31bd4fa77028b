# A restore moved dates that were written below wire level 8

**Found by** a model's independent test of the operator's tools. The fixes of [K18](k18-zone-rules-differ.md) and [230](230-zone-names-shift-dates.md) caused it.

**How it showed.** `12:00 PST` in July moved by an hour, and `12:00:00` under `hh||HH` by twelve. The tool said "equal to the backup" (`repro/fixed/restore_shifts_earlier_dates.py`).

**Cause.** A row's dates go by the rules that it was written under. A backup did not keep which, a restore wrote every row under the new ones, and it compared only sources.

**The fix.** A shard's list of tombstones also says at which sequence number its new rules begin, and the backup files the documents before that apart. In a backup from below level 8, all are such.
The restore sends them first, each marked in its own write, and a shard goes over to the new rules only at its first unmarked document. That needs level 9, so such a restore is refused below it.
A backup also sums a hash of every date column, nested ones too, and the restore compares it. That is format 5.

| option | why not |
| --- | --- |
| Say it in the index's `_meta`, as the patch in 09c368c4 did | A node that had yet to hear of the change could pass the first later documents on as earlier ones. A leader of 09c368c4 would take the index for finished |
| Write offsets into the sources | It changes `_source` |
| An option of the field | It cannot serve an index that has rows of both kinds |
| A hidden column for a row's rules | A worker of 09c368c4 would read it as NULL, and SQL would show it for ever |
| Compare dates in a second statement | A transaction gives up its cut after ten minutes |

**Tests.** `StoredFormatsTest.aBackupIsRestored` failed without the fix for the real backups of 17db488a, 10d010e9 and fd08bf64. `BackupTest` has an index with rows of both kinds, and a backup whose dates differ.

**The cost.** A backup reads a second, short row for each row that has a date column. A field that some later document does not fit is mapped after all the earlier ones, which then have it only in their sources.

**A backup that 09c368c4 took at level 8** does not say which documents are earlier, and has no instants. We had written that nothing can tell, and gave all its documents the new rules. But a program can tell whether it matters.
Before it creates anything, the restore has a node read each source under both rules (`_compare_dates`). If any date differs it names the document and stops, until `--written` says which holds.
To restore twice and compare would have needed no endpoint, but level 9 and twice the time. To pick out doubtful dates in the tool would have been a second parser. The cost is one more pass over such a backup.
`BackupTest.aBackupThatDoesNotSay…` tests it.

**Left.** A leader of 09c368c4 does not say either. That backup has the instants, so its restore fails if they moved.
