# A node that had been paused refused a restored index

**Found by** a model's independent test of snapshots. Just after a pause, SQL on that node got 503 "is being restored" for a restore that had answered 200.

**Cause.** A statement was refused by the node's own state, before anything had shown that to be current. Documents of an index that `cutline restore` had filled were refused in the same way.

**Fix.** A query, search, read or write that finds its index unfinished asks the metadata's leader before it refuses.

**Tests.** `RestoredIndexTest` and `DescriptionTest.aNodeThatMissedTheEndOfARestoreAsksBeforeItRefuses`, with a catalog that lags. Both failed without the fix. The path of writes has none.

**Cost.** A call to the leader for each request that is then refused.
