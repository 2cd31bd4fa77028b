# A late nested field passed over documents that do not fit (804)

Found by a model's independent record of clients, with `late_nested_field_passes_over_documents.py`.

**How it showed.** A dynamic index kept `lines.extra` unmapped, and `lines` was made nested later. A document with 10,001 lines then had none in `"t.lines"`, with no error, and `_delete_by_query` deleted it.

**The cause.** As in [840](840-always-dynamic-hides-misfits.md), the shard took the field to have come with its values. But those lie below its path, where another object's `dynamic` rules.

**The fix.** A nested field is never taken so, and what earlier builds stored of one is forgotten once. Its first query then parses the sources.

**Test.** `FittingFieldsTest.aNestedFieldNeverComesWithItsValues`.
