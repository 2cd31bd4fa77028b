# Waiting for a refresh skipped the nodes below a relay that had just died

Found by the outside check of f5f98ea.

**How it showed.** Among 18 nodes, `refresh=wait_for` returned at once after a relay was killed, and a sound node below it then answered without the write
(`repro/fixed/wait_for_skips_nodes_below_dead_relay.py`).

**Cause.** The question whether a cut has arrived goes down a tree. A relay's failure counted as the answer of its whole branch.

**Fix.** Whoever asked a relay that fails asks the nodes below it itself. A relay gets 0.3 s longer than other nodes, so that one which is waiting for a late node is
not taken for failed.

**Test.** `LargeClusterTest.aWriteIsVisibleOnlyOnce…`, with a crash and with a pause, failed before the fix.

**Cost.** A relay that is silent, and not yet listed as down, holds such a write for 1.8 s, where it was 1.5.

**Attacked.** Someone else read it for siblings and new failures, and found none.
