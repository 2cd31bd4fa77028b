# Cut-off nodes take writes to an index whose deletion was forced

**How it showed.** We cut off two of five processes, which held two of a shard's three replicas. `DELETE` answered 503 and named them. After
`accept-data-loss` the index was gone on the majority's side, and a write through the two still got 201. Once the partition had healed, they answered 404.

**Why it stays.** The two see exactly what they would see if the other three had died: their group has its majority, and the metadata is silent. Promise 8
says that they then go on taking writes. No message reaches them, so whatever stopped them here would stop them there too. The other choice is never to finish
such a deletion, and then the loss of two machines would keep a name taken for good.

So the plain deletion waits, and only the operator's word that the nodes are gone for good ends that wait. `forget-node` is the same word. If it is untrue, writes are lost to
an index that the operator has deleted, through an override that says it loses data. Nothing was changed. [Deleting an index](deleting-an-index.md#the-way-out) has the rest.

**Attacked.** Someone else looked for a fix, and found none either. `repro/cut_off_node_writes_to_deleted_index.py` shows the bug, and is expected to fail.

Starting a new machine under a node's name is the same word again, and needs no override. The new one says that it has closed the index, the deletion ends, and the old one can wake beside a node that
is cut off (`repro/replaced_node_writes_to_deleted_index.py`, also expected to fail). This one could be fixed, and we did not try: a deletion could count only replicas that their group had admitted. But it
would then wait for a dead node whenever another had restarted, or a replica was being rebuilt.
