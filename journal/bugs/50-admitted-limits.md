# Bug 50: failures that the journal admitted, and nobody had staged

Found by the outside check of f5f98ea.

**It is partly open.** Four were given a script, which is expected to fail until it is fixed.

**A replica that cannot write is never moved.** `replica_that_cannot_write_is_never_moved.py`. After 40 s, with `--rebuild-after 5s`, all three replicas of such a node were still on it, and health was yellow.
Writes went on. Placement rebuilt the replicas of a node that is down, and this one is up. A limit on the size of files stands in for the full disk.

*This one is fixed.* Each poll of the metadata says for how long the node's [probe of its disk](40-bad-disk.md) has hung, failed or found under 8 MB free. After `--rebuild-after`, the planner takes the node for one that is down and gone.
So its replicas move in the usual way, the metadata's too, and only where the other voters are a majority. An only replica stays. `UnwritableDiskTest` fails without that, and the script now says `ok`.
The poll has a new field, which an older build skips. The planner still knows nothing of free space, so a node that the moves have emptied is given replicas again. A replica that fails on a disk that passes the probe is not moved.

**Attacked.** Someone who had not written the fix found that it stopped a drain. An only replica on such a node no longer moved, though its log had room and the operator's page says to drain a full node.
A node that is being drained now counts as up. `UnwritableDiskTest` failed without that. Where all disks are full nothing is planned, as no node takes a replica; that was only read.

**A replica that can answer but not call blocked an election,** if the third was down. [That is fixed](50-candidate-that-cannot-call.md).

**Not staged.**

- Never explained: [cuts of 5.3 to 7.4 s](../fault-check.md) and [a wiped node that was still yellow after 4.5 minutes](../recovery-under-load.md).

**Mended.** [A streaming query on a paused node](50-paused-streaming-query.md), [a lost request](50-lost-request.md) and, in part, [overloaded replicas](50-overloaded-replicas.md) have entries of their own.
So has [an index out of bounds in a divided join](50-divided-join.md), which is now traced.
Above 16 nodes, a broken link to the metadata's leader [is gone round](57-way-round-forgotten.md).

The manual said that an index has at most 6 replicas, and that the number is fixed. It may have 63 beyond the first, and the number can be changed.
