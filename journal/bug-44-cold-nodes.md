# Bug 44: cold nodes refuse, or begin late, a load that they bore before

**It is partly fixed.** A restart now warms nodes up, though not always enough. A first load is as it was.

**How it showed.** `cold_nodes_refuse_queries.py` restarts all nodes and offers 40% of what they answered before. At f5f98ea it got refusals in most runs. **We did not get a refusal again** before the fix, in three runs (one at 80%)
and one of seed 43 of `promise_check.py`. But each was late: joins of 0.1 s took up to 2.3, 3.2, 3.6 and 5.6 s. The cores were full, about a quarter of them with compiling.

**Cause.** In all four runs, after the restart, every node logged "warmed up on 0 recent queries". The [warm-up](warming-up.md) had 20 ms for each query of the last half minute, and at least 3 s. So a cluster that was full with few, heavy queries counted
as quiet. And those 3 s began before the node had joined, so after a restart of all nodes they were over before the first answer.

**Fix.** The time follows the CPU that those queries took, if that is more. It counts from the first answer. The whole is still at most 20 s.

**Tests.** `QueryReplayTest`, whose cases failed with the fix switched off. In one run of the script each node replayed 59 queries, none failed afterwards, and the slowest took 0.6 s.
That was before the limit of 20 s covered the wait for the first answer, and one node took 22. On the final code the slowest took 0.1 s.
Seed 43 passed, with about 133 queries replayed on each node, **but its slowest joins still took 7.8 and 8.9 s.** That was at 40% of 19 a second, where the run before the fix had measured 5. We did not find why.

**Cost.** Nodes of a cluster that is busy with heavy queries open their ports after up to 20 s, not 3, and writers wait for that too. Those of a quiet one that has no cut wait up to 3 s after they have joined.
`Samples.cpuMillis` is a skippable added field.

**Left.**
- After a first load there is nothing to replay, and the same joins took up to 3.9 s. Only `ColdStart` helps there, within its bound. So the manual still says that a fresh node begins queries late.
- 20 s do not warm a node that is short of cores. The file is saved every 30 s, so nodes that are killed sooner after their first queries have nothing to replay.
- Seeds 223, 302 and 700 of `bin/cutline check` and the old cut in seed 16 of `promise_check.py` were not traced.
