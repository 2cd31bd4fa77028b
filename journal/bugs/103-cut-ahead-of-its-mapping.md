# A node with a new cut and an old mapping deleted what it should have spared

**How it showed.** Two independent tests by a model found it (`repro/fixed/sweep_deletes_marked_documents.py`, `repro/fixed/sweep_beside_a_slow_disk.py`, `repro/fixed/delete_by_query_misses_new_field.py`). Beside a slow disk or link, `_delete_by_query` with `must_not` of a new field deleted 90 of 90 documents that had it.

**Cause.** Cuts and states reach a node by different ways. A read fetched a newer state only if it named an alias or a pattern. The cut's version was also only a lower bound, from the assembler's own state, which can lag.

**Fix.** Each cut is logged in the metadata after its instant. It now carries the state's version at that place in the log, `postedVersion`. SQL and searches both get their state from `CutCatalog`, which asks the leader if the node's is older.

**Tests.** `CutAndCatalogTest.aNodeThatLagsHasTheFieldsOfItsCut` and `CutServiceTest.aCutNamesAStateFromAfter…`. The three scripts say `ok`.

**Cost.** A lagging node's queries wait for its state, and fail after 4 s without a leader. `Cut` has a new field, at wire level 8. Below that level, a search that relies on a field's absence asks the leader each time.

**Left.** Below level 8, SQL has only the lower bound, so `SELECT *` on a lagging node may lack a column that was added within the last moments.
