# A rollback undid a pipelined `DISCARD ALL` (821)

Found by a model's independent test of clients, with `rollback_undoes_discard_all.py`.

**How it showed.** A connection had `cutline.cut` set. `DISCARD ALL` and `BEGIN` went out before one Sync. After `ROLLBACK` the connection read the old cut again, with no error.

**The cause.** The reset ran inside the pipeline's implicit transaction, whose first savepoint had the old settings.

**The fix.** It commits that transaction at once, as in PostgreSQL.

**Test.** `SessionTest.noRollbackOfItsPipelineUndoesDiscardAll`.
