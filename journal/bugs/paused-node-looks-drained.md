# A node that missed one survey looked drained

**How it showed.** An independent check of the operator's tools found it (`repro/fixed/paused_node_looks_drained.py`). A draining node was paused for 2.6 s, and `_cat/nodes` showed no replicas on it.
That is the manual's sign to stop the node, though it still had the only copy of a shard.

**The cause.** The count was taken from the rows of `_cat/shards`, where the replicas of a node that does not answer have no node.

**The fix.** It is now taken from the metadata. So a node that is down shows its replicas until they have been rebuilt elsewhere.

**The test.** `ShrinkingTest.aNodeThatDoesNotAnswerStillHasItsReplicas` fails without the fix. It costs nothing.

**Attacked.** The script passed again on real nodes. The rest was only read: the count covers learners and both ends of a move, and is as old as the answering node's metadata. Nothing was found.
