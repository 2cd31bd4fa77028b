# A query that had begun to stream failed if its own node was paused

Found by the outside check of f5f98ea.

**How it showed.** After pauses of 43 and 53 s, a cursor's next fetch gave 58000, "no longer has the cut" (`repro/fixed/paused_node_fails_streaming_query.py`).

**Cause.** A paused node renews no lease, and its cut may have been too young to have one. Only a query that has given no row can [start again](../tail-latency.md).

**Fix.** It is that of [bug 45](45-held-cut-lost.md), with its cost. When a node is listed as down, the others keep the cuts of the 20 s before, and those that were leased then.

**Test.** `CutRetentionTest.aHolderThatWasPausedFindsItsCutAgain`.

**What is left.** The query still fails after a pause of over 10 minutes, or if the replicas have run short of room for its cut.
