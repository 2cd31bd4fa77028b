# Bug 59: near capacity, a returning node gets other nodes' queries refused

**It is partly fixed.** Such queries are now answered late, up to a bound.

**How it showed.** At f5f98ea, six nodes of 3 GB shared 26 cores with their clients, at 300 joins and 20,000 writes a second, on a schema of `standard`'s size. Through seven faults 1,407 queries failed, the first with 429 while a wiped
node was rebuilt. When a killed node returned, acknowledged writes fell to 6,000 a second for 15 s. With no fault 467 queries failed, beginning just after the load. Each is one run. Every answer that was replayed
was right, and no write was lost.

`returning_node_gets_queries_refused.py` runs that size, and has never been seen to show the bug. `returning_node_slows_the_others.py` does show it, by chance, on six cores. Writes fell by less than a tenth there.

**Causes.**
- The node that returns replays queries on up to four threads, as fast as they are answered. Their scans go to the other nodes too, and ranked with those of clients.
- The others also bring it up to date, and their merges and checkpoints took up to 0.8 of their four cores for seconds. The door took the queue that this left for a flood.

**Fix.**
- The replay is upkeep, on every node that it asks.
- While another node is away, or has been back for under 30 s, a query whose wait is up begins beyond the window, as after an outage. `UsualLoad` keeps floods out of that: queries must come at no more than about 1.5 times their recent rate,
  in all and for that shape. None may have been refused in the last 10 s. It ends at `ColdStart`'s bound, or after a minute.

**Tests.** `QueryReplayTest.aReplayTakesNoCoreFromTheQueriesOfOtherNodes` and `RecoveryBacklogTest.theUsualLoadIsAnsweredLateAndNoneIsRefused` failed with the fixes switched off. The other cases of that class caught two wrong versions.
Without the minute, one coordinator stayed just under the bound. And a flood of very heavy queries passed for chance, until new shapes got no allowance for that.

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

**Cost.** A load that the remaining nodes really cannot bear is refused later, and until then answers take up to 17 s. A node that returns to a full cluster replays more slowly.

**Left.** Merges, checkpoints and catching up do not give way to queries, so the backlog still forms, and beyond the bound it is refused. So is one that forms when a rebuild has gone on for over 30 s, and one of a load that began under about 20 s ago.
The fall in writes was not staged.
