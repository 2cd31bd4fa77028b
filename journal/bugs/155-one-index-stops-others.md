# One index's flush, aliases or refused documents stopped others' work

Found by a model's independent test of limits and rights, at fd08bf64. In all three, the limits bounded two factors, and the cost was their product.

| script in `repro/` | cause | fix | test |
| --- | --- | --- | --- |
| `sparse_nested_elements_stop_all_writes.py` | A flush visited every field of every element, and stored a byte for each null before a value: ten million for a document of 50 KB. Other indices waited for its turn. | An element keeps only the values that it has. From wire level 8, 16 nulls or more are stored as a count. | `ManyElementsTest.aFlushOfEmptyElementsDoesNotVisitEachField` |
| `aliases_of_nested_fields_stop_all_cuts.py` | Each change resolved every nested table under every alias of the cluster, by linear searches, while the metadata's log was applied. | `NestedNames` compares only names of which one goes on from the other with a dot, and only for the indices that changed. | `MetadataSizeTest`, which also compares its verdicts with the old rule's, since logs must replay alike |
| `refused_new_fields_stall_a_group.py` | Each document with a new field had the whole mapping merged and checked, in objects times fields, and a parser built. | It is tried against its new fields and their neighbours. Merging looks names up in a tree. | `NewFieldsTest` |

**Cost.** Segments have a new kind of entry in their lists of values, which is written only once an upgrade is finished. Until then sparse elements still take a byte for each null.
