# Joins stay wrong after a replica that differed has been rebuilt (1020, open)

**Found by** a model's independent test of [the comparison of replicas](../comparing-replicas.md). Its trigger was the rest of 701, which has since been fixed. So `wrong_joins_outlast_a_rebuilt_replica.py` now plants a misreading.

**How it showed.** A replica of a join's small side differed, was found and was rebuilt. Plain scans were then right. Joins by classes stayed wrong, on every node, until the rebuilt one restarted.

**The cause, as read.** A `ClassTable` is loaded once, from any replica, and then takes only later changes. It is known by its index, epoch and sequence numbers, which the rebuilt replica shares. Summaries, cached answers and saved join indices are known in the same way, and were not tried.

**No fix was built.** These were weighed:

| option | in the way |
| --- | --- |
| Drop the tables of the replica's own node | Any node may have loaded from it |
| Tell every node | One that is cut off or paused misses that, and a saved join index outlasts it |
| Begin a new epoch | That is how a loss is accepted, and would end feeds and cuts |
| **Count an index's rebuilds in the metadata, and make that count a part of all those names** | Nothing but its size: a command, a field, and four caches. This is the one to try |

**Until then,** stop each node in turn after health has named such a replica, and delete its folder `joins`.
