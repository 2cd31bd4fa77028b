# Bug 44: cold nodes refuse, or begin late, a load that they bore before

Found by the outside check of f5f98ea.

**It is partly fixed.** A restart now warms nodes up, though not always enough. A first load is as it was.

**How it showed.** `cold_nodes_refuse_queries.py` restarts all nodes and offers 40% of what they answered before. At f5f98ea it got refusals in most runs. **We did not get a refusal again** before the fix, in three runs (one at 80%)
and one of seed 43 of `promise_check.py`. But each was late: joins of 0.1 s took up to 2.3, 3.2, 3.6 and 5.6 s. The cores were full, about a quarter of them with compiling.

**Cause.** In all four runs, after the restart, every node logged "warmed up on 0 recent queries". The [warm-up](../warming-up.md) had 20 ms for each query of the last half minute, and at least 3 s. So a cluster that was full with few, heavy queries counted
as quiet. And those 3 s began before the node had joined, so after a restart of all nodes they were over before the first answer.

**Fix.** The time follows the CPU that those queries took, if that is more. It counts from the first answer. The whole is still at most 20 s.

**Tests.** `QueryReplayTest`, whose cases failed with the fix switched off. In one run of the script each node replayed 59 queries, none failed afterwards, and the slowest took 0.6 s.
That was before the limit of 20 s covered the wait for the first answer, and one node took 22. On the final code the slowest took 0.1 s.
Seed 43 passed, with about 133 queries replayed on each node, **but its slowest joins still took 7.8 and 8.9 s.** That was at 40% of 19 a second, where the run before the fix had measured 5. We did not find why.

**Later runs,** with [the fixes of bug 59](59-returning-node-near-capacity.md) (86820f11), once each on six cores. In seed 43 the slowest joins took 2.1 and 0.7 s, at 40% of 43 a second. After the restart no core was idle for 13 s,
and the compilers had about a third of each node. The 8 s did not come again. Scans that went in a herd may explain them, but that was not shown.
Seed 700 of `bin/cutline check` had no violation, in 19 faults: `-Dcutline.projections=random --beside transactions,schema --cache both`, and the first twenty faults but `clock-step`, in order.
The run that failed also had clients and a setting that this code lacks. It was not run before those fixes, so it does not show that they mended anything.

**Cost.** Nodes of a cluster that is busy with heavy queries open their ports after up to 20 s, not 3, and writers wait for that too. Those of a quiet one that has no cut wait up to 3 s after they have joined.
`Samples.cpuMillis` is a skippable added field.

**Left.**
- After a first load there is nothing to replay, and the same joins took up to 3.9 s. Only `ColdStart` helps there, within its bound. So the manual still says that a fresh node begins queries late.
- 20 s do not warm a node that is short of cores. The file is saved every 30 s, so nodes that are killed sooner after their first queries have nothing to replay.
- The old cut in seed 16 of `promise_check.py` was not traced.
- On 57d3161, on eight cores of a busy machine, seed 223 of `bin/cutline check` had no violation in 19 faults. **Seed 302 failed:** its six cold nodes refused 997 queries, and the p99 of `age_ms` was 1.9 s. Nothing was wrong or lost.
  Its first fault alone was then run alternately on the same cores. f5f98ea broke promise 6 for 9 queries and then for none, and 57d3161 for 5 and then 256. So both can fail there, but **the fixes may have made it worse**, as their cost in CPU would. [One way in which they did](#the-compilers-queue-in-seed-302) is mended.

**Attacked.** Someone who had not written the fix read it, and restarted one node or all of them some twenty times under load. No warm-up that was looked at took over 20.2 s, and none answered nothing.
What a replay does beside full nodes is in [bug 59's entry](59-returning-node-near-capacity.md). A folder of f5f98ea was not tried.

## The compiler's queue in seed 302

**Seed 302 still fails.** One cause is mended, which the other fixes had made worse. We found it by reading each kind of thread's CPU, and the JVM's queues, during these runs:

```sh
bin/cutline check --seed 302 --nodes 6 --term-cap 3 -Dcutline.task_rows=10 -Dcutline.spill_above=20000 -Dcutline.tree_above=1 -Dcutline.fan_out=2 \
    --faults kill,pause,partition,deaf,mute,delay,loss,broken-link,lost-shard,heavy-query
```

**What refuses.** The door does, after `cutline.max_queue_wait`. Its code is that of f5f98ea. All eight cores are full throughout the first fault. The JVM's compilers have a fifth to a third of them, Raft and the applying of writes about as much, and the queries' tasks a seventh to a quarter.

**Cause.** With the ahead-of-time cache, a node queued all its profiled methods for the quick compiler in its first two seconds. That compiler reads its whole queue to choose each method, so its work grows with the square of their number.
An idle node of f5f98ea compiled 8,022 methods, for 2.5 s of that compiler's CPU. With the fixes' code it was 10,867, for 4.7 s. A busy node did not catch up: one had 5,600 methods waiting after 70 s of load, while one of f5f98ea had none after 25 s.

**Fix.** [`ClassPreloader`](../../server/src/main/java/io/cutline/server/cli/ClassPreloader.java) initialises 50 classes at a time, and waits while over 500 methods are queued, for 5 s in all. The idle node then took 1.5 s of that CPU, and had emptied its queue after 2 s, not 6.5.
Under the check's load that compiler took about half as much as before. `ClassPreloaderTest` has a made-up queue, and failed with the waiting switched off. No test reads the real one.

**Every run,** in order, on eight cores. The machine's other cores were busy and its speed drifted, so these few runs do not show how much the fix gains. All builds were trained. No answer was wrong and no write lost.

| code | faults | violations of promise 6 | of promise 4 | slowest join in the `kill`, s |
| --- | --- | --- | --- | --- |
| fda7615 * | `kill` | **636** | 0 | 11.2 |
| without `AOTCompileEagerly` * | `kill` | 0 | 0 | 5.8 |
| f5f98ea * | `kill` | 0 | 0 | 3.8 |
| without `AOTCompileEagerly` | `kill` | 0 | 0 | 5.5 |
| fda7615 | `kill` | **1**, a cut of 7.5 s | **1** | 11.0 |
| without `AOTCompileEagerly` | all | 0 | 0 | 6.5 |
| the fix | all | **170**, and a cut aged 5.3 s | **5**, up to 3.2 s | 6.8 |
| the fix | `kill` | **2**, refused by the node that had returned | **1** | 3.4 |

In the rows marked * we read one node's queues with `jcmd`. In the first we also read its threads and its code, and it paused for up to 0.8 s, so that row overstates the harm.

**Tried, and taken out: no `AOTCompileEagerly`.** That passed the seed, but broke a first load where cores are not short. One node on four cores got `standard`, and then 50 joins and 3,300 writes a second for 10 s.
Of 510 joins it refused 322, 245 and 25. With the flag, in turns with those, it refused none, at a p99 of 1.5, 2.9 and 2.8 s. With the fix it refused none in two runs, at 2.1 and 1.7 s.
Where many nodes share few cores, `CUTLINE_JAVA_OPTS=-XX:-AOTCompileEagerly` may still serve better.

**Cost.** A node with the cache begins to join up to 5 s later: hardly later on idle cores, and by about all of that when six start at once on eight. No format or message changed.

**Left.** In the whole run with the fix, the refusals began 4 s after the killed node had opened its ports. It had replayed nothing in its 20 s, since [a replay gives way](59-returning-node-near-capacity.md) on full nodes. That may be the cause, but the whole run that passed had replayed nothing either.
Seed 512 had no violation on this fix, and its oldest cut was 2.8 s. Its first options were not all recorded, so these were used:
`--nodes 6 --write-rate 1000 --join-rate 10 --faults assembler-link,slow,heavy-loss,narrow,partition,kill@assembler,kill-all-lose-disk --replay-seconds 10`.

**Attacked.** A trained node was restarted 25 times: on one core and on two, paused as it began, and with 14 sets of JVM flags, among them `-Xint`, either compiler alone, a small code cache and ZGC. Seven of the starts got SIGTERM after 0.4 to 3.5 s, and ended within 0.1 s.
The others answered within 14 s, but for `-Xshare:off`, with which the JVM itself does not start. Six nodes also started together three times, on eight busy cores. No start was under a load of queries, and the gain was not measured.

## The replay missed the load that mattered

In seed 43 on 2ca1bfd5, on six cores of its own, the replays ended after 7 to 10 s and about 160 queries. The joins that followed took up to 5.7 s, though none failed. Reading found four causes.

| cause | fix |
| --- | --- |
| The file was up to 30 s old, and so from before the load had risen. | A busy node also saves it within a second of its queries, or their CPU, having grown by half. |
| Light queries used up the count of runs, and gave all the prompt answers, while the heavy join was still cold. | Queries that are still late then go on, for as long as the cluster had spent on its queries. |
| The replay's time could run out before the node had joined, or before the first cut. | A node of a busy cluster waits for those for all of its 20 s. |
| A query that failed because its replicas were still opening was dropped. | It is tried again, as for a missing cut. |

**Tests.** Three cases of `QueryReplayTest` failed without the last three fixes, and a fourth holds the rule of the first. In one run of seed 43 the slowest join then took 1.9 s, and in `cold_nodes_refuse_queries.py` 0.1 s.

**Cost.** Ports opened 2 to 5 s later in that seed. A busy cluster's node takes all 20 s if one of its queries always needs over 100 ms, or if it starts without a majority. A quiet one still waits 3 s.
