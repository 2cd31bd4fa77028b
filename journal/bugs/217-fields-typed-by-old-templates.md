# A woken node typed a new field by the old dynamic templates

Found by a model's independent record against the promises.

**How it showed.** A rule made strings keywords while a node was paused. A later write through that node mapped a field as `text`, so a `_delete_by_query` with `must_not` of a term deleted 101 documents that it should have spared (`woken_node_ignores_new_dynamic_templates.py`).

**The cause.** A node types new fields by its own state, which needs no lease. The fix of bug 183 compared only the index's uuid.

**The fix.** After it has asked the metadata's leader, the node compares the templates too. If they differ, the write gets 429. Templates that change later than that are concurrent with the write, so the log entry needs no check.

**The test.** `AdminTest.fieldsThatWereTypedByEarlierTemplatesAreToBeSentAgain`.

**The cost.** Such a write must be sent again. No format changed.
