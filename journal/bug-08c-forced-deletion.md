# Cut-off nodes take writes to an index whose deletion was forced

**How it showed.** We cut off two of five processes, which held two of a shard's three replicas. `DELETE` answered 503 and named them. After
`accept-data-loss` the index was gone on the majority's side, and a write through the two still got 201. Once the partition had healed, they answered 404.

**Why it stays.** The two see exactly what they would see if the other three had died: their group has its majority, and the metadata is silent. Promise 8
says that they then go on taking writes. No message reaches them, so whatever stopped them here would stop them there too. The other choice is never to finish
such a deletion, and then the loss of two machines would keep a name taken for good.

So the plain deletion waits, and only the operator's word that the nodes are gone for good ends that wait. `forget-node` is the same word. If it is untrue, writes are lost to
an index that the operator has deleted, through an override that says it loses data. Nothing was changed. [Deleting an index](deleting-an-index.md#the-way-out) has the rest.
