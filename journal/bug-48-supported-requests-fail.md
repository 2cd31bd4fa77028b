# Bug 48: supported requests failed

## A backup of documents that the index had accepted

**How it showed.** `repro/backup_fails_on_accepted_data.py`: one document whose keys collide, or a name of 250 bytes, failed every backup of that index.

**Cause.** The tool's JSON parser refused a table of names with too many collisions, and a backup's files were named after the index, with an ending.

**Fix.** The parser goes on without that table. A file whose name would pass 255 bytes is named after the hash of the index's name, so earlier backups keep their names.

**Test.** `BackupTest.aLongNameAndKeysThatCollideCross`, which failed without the fix.

## A load whose first node was down

**How it showed.** `repro/load_stops_if_first_node_is_down.py`: the load ended before it had sent a row.

**Cause.** Only bulks went to any node. The index was read, created and refreshed through one. A `GET` that settled a conflict stopped the load on a 503.

**Fix.** Those steps go through one node after another, those that answer first. A row whose conflict cannot be settled just now is sent again.

**Test.** `LoadTest.theFirstNodeMayBeDownButNoneMayBeOfAnotherCluster`.

**Cost.** One more request to each node as a load begins, which waits 10 s for a node that is paused.
