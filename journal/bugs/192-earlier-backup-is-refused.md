# A backup of an index that fd08bf64 had made could not be restored

Found by a model's independent test of the operator's tools, before any release had it.

**How it showed.** `repro/fixed/earlier_backup_is_refused.py`: `restore` got 400 at its last step.

**Cause.** Nodes had begun to refuse `split_queries_on_whitespace`, which they used to ignore. A mapping keeps its `dynamic_templates` as they were written, so the option was still there.
Fields, settings and aliases keep only what has an effect, and so cannot hold such a value.

**Fix.** `restore` takes the option out of those rules.

**Test.** `BackupTest.aBackupOfTheThirdFormatIsRestored`, with a real backup of fd08bf64.

**Cost.** None.
