# Bug 48: supported requests failed

Found by the outside check of f5f98ea.

## A backup of documents that the index had accepted

**How it showed.** `repro/fixed/backup_fails_on_accepted_data.py`: one document whose keys collide, or a name of 250 bytes, failed every backup of that index.

**Cause.** The tool's JSON parser refused a table of names with too many collisions, and a backup's files were named after the index, with an ending.

**Fix.** The parser goes on without that table. A file whose name would pass 255 bytes is named after the hash of the index's name, so earlier backups keep their names.

**Test.** `BackupTest.aLongNameAndKeysThatCollideCross`, which failed without the fix.

## A load whose first node was down

**How it showed.** `repro/fixed/load_stops_if_first_node_is_down.py`: the load ended before it had sent a row.

**Cause.** Only bulks went to any node. The index was read, created and refreshed through one. A `GET` that settled a conflict stopped the load on a 503.

**Fix.** Those steps go through one node after another, those that answer first. A row whose conflict cannot be settled just now is sent again.

**Test.** `LoadTest.theFirstNodeMayBeDownButNoneMayBeOfAnotherCluster`.

**Cost.** One more request to each node as a load begins, which waits 10 s for a node that is paused.

## A query whose list was longer than `max_terms_count`

**How it showed.** `repro/fixed/query_fails_for_max_terms_count.py`: with 65,001 terms, a pattern over a document of 5 MB failed with 53200, and with 65,000 it did not.

**Cause.** `CheckingScanner` evaluated the other conditions, and had the shard read their rows, in a fixed account of 16 MB.

**Fix.** Both are charged to the query, as in any other scan.

**Test.** `LongListsTest.theConditionsBesideALongListHaveTheQuerysMemory`, which failed without the fix.

## A join sent to a node with damaged files

**How it showed.** `repro/fixed/rotten_replica_fails_query.py`: XX000, though two sound replicas had the cut.

**Cause.** The planner sampled the coordinator's own shards directly, and so without the exchange's failover.

**Fix.** If they cannot be read, it samples as a node that holds none does, through the exchange.

**Test.** `DamagedReplicaTest`, which failed without the fix.

**Cost.** None of these last two has any.

**Attacked.** Documents at the index's limits (a number of 1,000 digits, a key of 50,000 characters, a huge exponent, 10 MB of text, a zero byte, ids with line breaks) were backed up and
restored without a failure. The other three fixes were only read, and nothing was found.
