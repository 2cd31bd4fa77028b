# Voters that `accept-metadata-loss` gave up acknowledge changes that are then undone

This was open at ba9da66c. [Histories](../histories.md) closed it: the two may go on, but need not merge.

**How it shows.** The last check of the promises found it, in seed 801 (`repro/fixed/metadata_loss_undoes_later_deletion.py`). A node that was cut off took the override. The others still had their majority, and acknowledged the deletion of an index
a moment before they heard of it. The index then came back, and was red until it was deleted again. By reading, any other change that they acknowledge is undone too.

**Cause.** The override goes on with the survivors' log, and the later era wins when the two sides meet.

**Why we see no fix.** Until they hear of the override, the two that were given up see just what they would if the third had died, and then they must go on. That is [the case of a forced deletion](08c-forced-deletion.md) again.
The manual says to end their processes first.
