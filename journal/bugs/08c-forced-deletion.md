# Cut-off nodes take writes to an index whose deletion was forced

*The [write lease](../write-lease.md) has since closed this, and replaced forced deletions.*

Found by the outside check of f5f98ea.

**How it showed.** We cut off two of five processes, which held two of a shard's three replicas. `DELETE` answered 503 and named them. After
`accept-data-loss` the index was gone on the majority's side, and a write through the two still got 201. Once the partition had healed, they answered 404.

**Why it stays.** The two see exactly what they would see if the other three had died: their group has its majority, and the metadata is silent. Promise 8
says that they then go on taking writes. No message reaches them, so whatever stopped them here would stop them there too. The other choice is never to finish
such a deletion, and then the loss of two machines would keep a name taken for good.

So the plain deletion waits, and only the operator's word that the nodes are gone for good ends that wait. `forget-node` is the same word. If it is untrue, writes are lost to
an index that the operator has deleted, through an override that says it loses data. [Deleting an index](../deleting-an-index.md#the-way-out) has the rest.

**Attacked.** Someone else looked for a fix, and found none either. `repro/fixed/cut_off_node_writes_to_deleted_index.py` shows the bug, and is expected to fail.

We thought again, and the writes cannot be stopped. But they need not vanish in silence. A forced deletion, or one whose node is forgotten, is now struck from the metadata's list of deleted indices. A node that returns after all then
moves its replicas to `forgotten/`, with a warning, as it does for any index that it cannot account for. `DeletionTest.anOperatorEndsTheWait…` failed without that. So a deleted index's files may stay there until an operator removes them.

## A replaced node

**How it showed.** This needed no override. A node hung, another was cut off, and a new machine took the first one's name. It said that it had closed the index, and the deletion ended. The old one then woke beside the node that was
cut off, and the two acknowledged writes (`repro/fixed/replaced_node_writes_to_deleted_index.py`).

**The cause.** The metadata took a name's word for every process that has had it. Only a group's admission [unseats a predecessor](02-woken-predecessor.md), and that group had no quorum to give it.

**The fix.** A node whose address changes is listed as *supplanting*. It stays so until it says that all its groups have admitted it, and that its predecessor's lease has lapsed. Meanwhile a deletion counts it with the replicas that may
be open, and waits for the others that would make a quorum with it. A restart at the same address changes nothing, so a deletion waits no more often for that, nor for a replica that is being rebuilt.

Two siblings were found by reading. The predecessor's lease could outlast the deletion, so that it would answer queries from the index. And [a change to a user](18-users-on-a-cut-off-node.md) took the replacement's word too. Both now go by the same mark.

**The tests.** `DeletionTest.aReplacementThatNoGroup…`, `GrantsTest` and `LoginsTest.aReplacementDoesNot…` each failed without the fix. The script's deletion now gets 503, and it says `ok`.

**The cost.** While any node is listed so, which is for at least 10.5 s after it joins, deleting an index or changing a user takes 10.5 s. If another voter of one of its groups is away too, they get 503 until that is back. A replica that is never
admitted keeps its node marked. Each node's record has one more field, which older builds skip.

**What is left.** If every voter of a group has said that it has closed, the deletion ends, since there is nobody left to wait for. Predecessors that are a quorum by themselves, as an only voter is, can then still take writes. That is
[bug 2's rest](02-woken-predecessor.md). A replacement at its predecessor's address is taken for a restart.

**Attacked.** Someone who had not written the fix restarted four real nodes at new addresses. The first deletion took 10.7 s, and the next ones a second. Nothing went to `forgotten/`. But a deletion that began within a node's 10.5 s
kept that node marked, although its groups had admitted it. With another node dead, that deletion and the next got 503 until the dead one was back. A node now remembers that it was admitted
(`DeletionTest.oneThatAllItsGroupsHaveAdmitted…`, which failed before). Changes to users were only read, and not run.

With that change both tests stopped taking the metadata's leader as the node that is away. A third person made them take it: each passed five times of five, and the second still failed without its fix. So the system
was not at fault. `aReplacementThatNoGroup…` now always takes the leader. The other spares it, since a failover uses up some of the 10.5 s within which its deletion must begin to show anything.
A fourth person reviewed that change, and found it as strict and deterministic: the assertions are the same, with a failover added, and the leader always shares a group with n3, since each of the four groups leaves out a different node and n3 does not vote on the metadata.

**Attacked.** On three real nodes an index was deleted while the metadata's leader was cut off or paused. With replicas that took 14 s, and with none it got 503 and finished later. That node served none of the 103 writes, `GET`s and queries
that it was sent once the deletion had ended. A replaced node was not staged again.
