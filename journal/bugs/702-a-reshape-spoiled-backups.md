# After a reshape, a backup could not be restored

Found by a model's independent test of reshapes.

**How it showed.** A reshape made an array field scalar. Its sub-field stayed, as an array. `backup` succeeded, and `restore` was refused with `[meta: {"array":"true"}] is not supported`. In the other direction the sub-field stayed scalar, and a restore changed its type.

**The cause.** The request replaced only the fields that it named, and a sub-field is a field of its own. Each step then merged every field of the holder into the follower. Two more ways to such a mapping turned up in the reading: `"tag.keyword"` given as a field, which put a field below a value, and a fifth sub-field by a `PUT` during the reshape.

**The fix.** A definition replaces its sub-fields, and the follower takes from its holder only what the reshape does not change: see [the design](../what-a-reshape-changes.md). A sub-field must be given with its parent. A `PUT` of `_mapping` must fit the limits of both indices, and no switch is made to a mapping beyond them.
For what is already spoiled, a mapping can say `array_as_parent: false`, and `restore` adds that to the backups of 5ab525a0. It makes a field below a value a sub-field again. It leaves out sub-fields beyond the limits, names them and exits with 1.

**The test.** `ReshapeRequestTest`, with 300 seeded reshapes whose mappings must parse from their own JSON. `StoredFormatsTest` restores a backup that 5ab525a0 spoiled in both directions. `SavedMappingsTest` has the other two forms.

**Cost.** Wire level 10. A reshape that 5ab525a0 began goes on by the old rule, since its entries must replay alike. A request that lists no sub-fields now drops them, as the manual said.
