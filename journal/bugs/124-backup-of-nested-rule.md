# A backup could not be restored if a nested field had `dynamic`

Found by a model's independent test of backups and snapshots, at fd08bf64.

**How it showed.** `repro/fixed/backup_of_nested_field_cannot_be_restored.py`: `backup` ended with 0, and every `restore` with 400 and an empty index.

**Cause.** `restore` maps nested fields first, without their rule for unmapped fields, which it sets after the documents. It left
`always_dynamic` in that first mapping, and a node refuses that without `dynamic`.

**Fix.** It leaves out both. Only `restore` changes, so backups that exist are restored too.

**Test.** `NestedFieldsTest.nestedFieldsWithRulesOfTheirOwnAreRestored`, with all three rules at three depths.

**Cost.** None.

**Left.** No test restores random mappings.
