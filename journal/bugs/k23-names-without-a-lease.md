# A node without a lease named a deleted index (rest of K23)

**How it showed.** On a node that was cut off, health and `cutline.cuts` named an index whose deletion had been acknowledged (`cut_off_node_names_a_deleted_index.py`, which fails at 09c368c4).

**The wrong proof.** [Bug 220's entry](220-old-descriptions.md) said that a deletion may not wait for such a node. It does wait, for its lease. So the node's names are right while the lease holds, and afterwards it need not give any.

**Fix.** Without a lease, health is red, says that it reaches no leader, and has no problem about any index. `cutline.cuts` fails with the lease's own message, which is also what holds its cuts back. `_cat/projections` needs a leader, as the other lists do.

**What stays.** Health still counts shards, and `_cat/nodes` replicas, by the last state. To drop the indices from that state was simpler, but a draining node is stopped when its count reaches 0.
`cutline.cuts` goes by the lease and asks no leader, since it is most needed during an election.

**Test.** `DiagnosisTest.aNodeWithoutALease…`, and `DeletedIndexTest` with real processes.
