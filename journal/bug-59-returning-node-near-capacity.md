# Bug 59: near capacity, a returning node gets other nodes' queries refused

**It is open.** One cause is fixed, and a fix for the other was tried and taken out.

**How it showed.** At f5f98ea, six nodes of 3 GB shared 26 cores with their clients, at 300 joins and 20,000 writes a second, on a schema of `standard`'s size. Through seven faults 1,407 queries failed, the first with 429 while a wiped
node was rebuilt. When a killed node returned, acknowledged writes fell to 6,000 a second for 15 s. With no fault 467 queries failed, beginning just after the load. Each is one run. Every answer that was replayed
was right, and no write was lost.

`returning_node_gets_queries_refused.py` runs that size, and has never been seen to show the bug. `returning_node_slows_the_others.py` does show it, by chance, on six cores. Writes fell by less than a tenth there.

**Causes.**
- The node that returns replays queries on up to four threads, as fast as they are answered. Their scans go to the other nodes too, and ranked with those of clients.
- The others also bring it up to date, and their merges and checkpoints took up to 0.8 of their four cores for seconds. The door took the queue that this left for a flood.

**Fix.** The replay is upkeep, on every node that it asks. `QueryReplayTest.aReplayTakesNoCoreFromTheQueriesOfOtherNodes` failed without that.

**Tried, and taken out** (5142b5e1 and 63bc4a75). While another node was away or had just returned, a load at its usual rate was answered late and not refused. Queries then waited far beyond the 2 s of promise 9,
so that only traded one promise for another, and one run was worse for it. The rows marked "after" have it.

These are all the real runs. The machine's speed drifted, and up to a quarter of its time was stolen, so only the last pair, which ran at the same time, compares well.

| code | cores a node | joins a second, of a measured capacity | refused | slowest, s |
| --- | --- | --- | --- | --- |
| before | 2 | 48 of 54 | **34** | 3.8 |
| the replay as upkeep only | 2 | 44 of 49 | **9** | 3.1 |
| after, but for new shapes | 2 | 39 of 44 | 0 | 1.2 |
| before | 2 | 39 of 43 | 0 | 1.2 |
| before | 2 | 50 of 39, measured beside other work | 0 | 1.9 |
| after | 2 | 50 of 38 | **54** | 17.4 |
| before | 1 | 29 of 29 | **56** | 6.7 |
| after | 1 | 28 of 28 | 0 | 11.1 |

**Cost.** A node that returns to a full cluster replays more slowly.

**Left.** Merges, checkpoints and catching up do not give way to queries, so the backlog still forms, and is refused. `RecoveryBacklogTest` shows that, and is expected to fail. To make them give way has not been tried.
The fall in writes was not staged.
