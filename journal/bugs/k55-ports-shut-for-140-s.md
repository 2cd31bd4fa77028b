# K55: a restarted node kept its ports shut for up to 140 s

Found in [a check of the promises](../promise-runs.md). It took 54 s at the real size.

**Cause.** After its replay, a node waited up to two minutes for its large shards' join indices and columns, and then replayed again. So writers, probes and operators waited for data that can be recomputed.

**Fix.** The ports open after the one replay. For the rest of those two minutes, while its large shards are cold and a seed takes clients, `/_ready` answers 503. So a balancer, or a rolling restart that waits for readiness, sees what it saw before. `/_ready/documents` answers 200.
We did not simply delete the wait, since such a restart would then stop the next replica while this one is cold.

**Test.** `OpeningTest`, whose earlier cases asserted the long wait. It was not run at the real size.

**Cost.** Clients that come straight to such a node are served by its twins' shards, and more slowly. Before the wait existed, [their p99 was 2 s](../warming-up.md#opening-by-state-and-not-by-the-clock).
