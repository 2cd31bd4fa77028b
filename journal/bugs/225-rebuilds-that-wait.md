# Rebuilds waited unexplained, or overfilled a node

Found by a model's reading of the journal and the code (K61). Each part was staged in a test, and none on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A rebuild or a drain waited for room, and health did not say so | Only the metadata's leader heard of the disks | Nodes' reports carry their room, and `Shortages` applies the planner's rules to it | `DiagnosisTest` |
| Moves gave a node any number of groups | Only a new index was checked | Evening out stops at the limit. A repair prefers nodes below it, and passes it by half at most | `RoomsTest` |
| Indices that were created together passed the limit | Each sender checked alone | The leader checks again, with the commands that it has let in | `RoomForGroupsTest` |
| Frequent elections put a rebuild off for ever | Each leader counted from its election | Every voter counts while it sees a node listed as down. A new leader first gives the node its usual time to be heard | `HeartbeatsTest` |

A strict limit for repairs was rejected: a cluster that is filled to its limit would then rebuild nothing, although the limit leaves half of each resource free.

**The cost.** A skippable field of wire level 8, so full disks are named only after `finish-upgrade`. A rebuild or a drain now waits if every node has one and a half times its limit.

**What is left.** A voter that restarts counts from its start. A new index is placed by counts, whatever the disks hold. A replica that keeps failing on a disk that passes the probe is not moved, and a leader sends a rotten file until its own check finds it.
