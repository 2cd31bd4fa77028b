# A restored replica passed for empty

**Found by** a model's independent test of the cluster and of its copies.

**How it showed.** After both overrides, a node with the only copy of a restored index joined the new history unasked.

**Cause.** `LastWrite` looked for the checkpoint in the wrong folder, and took its absence for no writes.

**Fix.** It reads the right folder. Missing files, and a replica in `damaged/`, also keep a node from joining by itself. `StartCheck` still accepts the notes of a stop that went by the log alone.

**Test.** `LastCopyTest`, `restored_replica_passes_for_empty.py` and `given_up_node_joins_and_drops_its_data.py`.

**Cost.** A restored replica with no write may wait for `rejoin` though a peer has its documents.

**Left.** Nothing known.
