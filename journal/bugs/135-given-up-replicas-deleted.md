# The only copies of some writes were deleted

**Found by** a model's independent test of the cluster, from a known loss.

**How it showed.** After `accept-data-loss` and 60 new writes, two returning replicas with 40 acknowledged writes were deleted.

**Cause.** Logs were compared by length. Files in `damaged/` were deleted with no comparison.

**Fix.** `Holdings` reads a replica's lineage. It is deleted, also from `damaged/`, only if a sound peer has applied its last write. Otherwise it moves to `forgotten/`. A salvage that drops documents forgets its lineage, so it contains nobody.

Nothing showed what was in `forgotten/`, or could read it (K11). Health now names it, and `cutline salvage` prints its documents. Yellow was rejected: scripts wait for green after an override, and the operator would be pushed to delete a last copy.

**Test.** `LastCopyTest`, `SalvageTest`, and `k6_given_up_replicas_are_deleted.py`.

**Cost.** A deletion reads the log, and waits up to 10 s for peers to apply theirs. More replicas may be kept.

**Left.** The metadata's replicas are still compared by length, and a damaged log only up to its flaw and by its commit mark.
`PeerReportsTest.expectedToFail…` shows that decision. It was not staged on nodes, and no fix was built. To keep each such replica would fill `forgotten/` after every ordinary flaw. The next thing to try is to read past the flaw, as a salvage does.
