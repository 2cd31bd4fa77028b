# A woken node typed a new field by the old dynamic templates

Found by a model's independent record against the promises.

**How it showed.** A rule made strings keywords while a node was paused. A later write through that node mapped a field as `text`, so a `_delete_by_query` with `must_not` of a term deleted 101 documents that it should have spared (`woken_node_ignores_new_dynamic_templates.py`).

**The cause.** A node types new fields by its own state, which needs no lease. The fix of bug 183 compared only the index's uuid.

**The fix.** After it has asked the metadata's leader, the node types the fields again if the mapping has changed. A later change is concurrent with the write, so the log entry needs no check.
A first fix answered 429 if the templates differed. A model's independent test showed that a newly declared field does the same harm, since it decides which documents count (`woken_node_types_a_field_by_a_refused_document.py`).

**The test.** `AdminTest.newFieldsAreTypedByTheAcknowledgedMapping`.

**The cost.** Such a bulk is parsed once more. No format changed.
