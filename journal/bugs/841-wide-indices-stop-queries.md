# The first flush of many wide indices stopped a node's queries (841)

**Found** by a model's independent test.

**How it showed.** `wide_indices_stop_all_queries.py`: with 60 indices of 900 fields, a snapshot kept queries of an unrelated index from being answered for over a minute.

**The cause.** To add a field, `ColumnCache` looked through the fields of all indices for a free slot, under its one monitor. A first flush adds all of an index's fields. Scans that needed a new field waited for that monitor with their cores.

**The fix.** `FieldsByIndex` keeps each index's fields and free slots apart, and the monitor is gone. The sweep and the forgetting of fields were quadratic too, and now make one pass. A field counts as 2 KB toward the room for building ahead of need, which bounds their number.

**Tests.** `ManyFieldsTest`.
