# A backup failed if a reshape to fewer shards switched as it began (842)

Found by a model's independent test of the operator's tools, with `backup_fails_at_a_reshapes_switch.py`, which CI runs.

**How it showed.** `backup` exited with `[t] has no shard 4`.

**The cause.** It asked for tombstones by name, and failed before the step that notices a moved name and begins again.

**The fix.** When the node refuses a step, the indices are described again. If a name has moved, the backup begins again.
At first that followed any failure, so a hung node was waited for twice, which `backup_waits_for_a_hung_node_for_ever.py` caught.

**Left, by reading.** A switch and its revert between two descriptions go unnoticed, and the tombstones may then be the other index's.
