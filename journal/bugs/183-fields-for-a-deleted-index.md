# A woken node mapped a new index's field by the deleted index's rules

Found by two independent tests by models, of the clients and of the promises, after the fix of bug 112.

**How it showed.** An index was deleted and made again while a node was paused. A write through that node mapped a new field as `long`, by a rule that only the old index had, so a later 0.75 was 0 (`woken_node_maps_fields_for_a_deleted_index.py`).
If the name had become an alias, the write got 404 (`woken_node_says_404_to_a_write_with_a_new_field.py`).

**The cause.** The fields were typed by the index that the node knew, and offered by name.

**The fix.** An offer names that index's uuid, and gets 503 if it has gone. Every change of a mapping names its index's uuid in its entry too.

**The test.** `AdminTest.fieldsThatWereTypedForADeletedIndexAreToBeSentAgainAndReachNoOther`.

**The cost.** A command of wire level 8. Below that, only the node checks, just before it sends the change.
