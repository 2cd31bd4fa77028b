# One bad byte in a single node's metadata ended the cluster

**Found by** a model's independent test of the cluster.

**How it showed.** Every index and the file `state` were sound, yet every command was refused, and health named none.

**Cause.** `MetadataRescue` needed an intact Raft replica.

**Fix.** With no survivor, the node that is asked becomes the only voter. `MetadataSalvage` makes its replica from the best stored state, or from the sound part of the old replica if that got further. Health names the flaw and the command.

**Test.** `LastCopyTest`, and `flaw_in_only_metadata_ends_cluster.py`.

**Cost.** The override now also works on a node that is no voter and reaches none, where it begins a second history.

**Left.** Damaged replicas on other nodes are not read. With no sound `state` in reach, the command is still refused.
