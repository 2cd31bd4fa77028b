# K36: among 1,000 nodes, metadata voters of one core collapsed

Found by the developers, on [a thousand machines](../1000-nodes.md). That page has the causes and the fixes. **It stays open, because those fixes have never run on real machines.**

**How it showed.** One start never formed a cluster, and the next lost the metadata's leader for good.

**Run again.** On 22309a07, in simulation, 999 cold nodes started within 10 s:

```sh
StandIn discover_within=10 joins=30 writes=2000 healthy:5 assembler:8
```

They formed a cluster and opened 552 groups. At that tenth of the load no request failed, and the oldest cut was 2.95 s, with the assembler's death. But the voters have no slack: the busiest had no idle time as the load began,
and the metadata changed leaders five times on the way.

**Tried.** Each is a single run.

| change | all joined after | cuts, later by | the metadata's term by then | nodes listed as down meanwhile | busiest machine |
| --- | ---: | ---: | ---: | ---: | ---: |
| none | 86 s | 71 s | 6 | 31 | 85% |
| followers never replace a crowd's leader for lag | 86 s | 54 s | 6 | 31 | 88% |
| 83 turns to poll a second, and not 125 | 84 s | 57 s | 5 | 37 | 93% |

Neither steadies the leader or unloads it, so neither was kept. Polls now go through [delegates](../delegates.md). With those, all had joined after 22 s, in the first term.

**Test.** `CrowdTest` has 200 simulated nodes, and passes. `repro/open/many_nodes_never_open_index.py` needs some 400 GB at the bug's size, and was not run.
