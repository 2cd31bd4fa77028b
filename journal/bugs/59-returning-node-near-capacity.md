# Bug 59: near capacity, a returning node gets other nodes' queries refused

Found by the outside check of f5f98ea.

**It is partly fixed.** Four causes are mended. The compiler and flushes still take cores when they like.

**How it showed.** At f5f98ea, six nodes of 3 GB shared 26 cores with their clients, at 300 joins and 20,000 writes a second, on a schema of `standard`'s size. Through seven faults 1,407 queries failed, the first with 429 while a wiped
node was rebuilt. When a killed node returned, acknowledged writes fell to 6,000 a second for 15 s. With no fault 467 queries failed, beginning just after the load. Each is one run. Every answer that was replayed
was right, and no write was lost.

`returning_node_gets_queries_refused.py` runs that size, and has never been seen to show the bug. `returning_node_slows_the_others.py` does show it, by chance, on six cores. Writes fell by less than a tenth there.

**Causes,** from each kind of thread's CPU and from counts of scans, every 2 s of that script. Sending the log and snapshots hardly showed on the sound nodes. While they refused queries, up to a quarter of their CPU was *idle*.
1. **Long scans went in a herd.** An open request counted as 1 ms of waiting, though it might take 100, and word of a queue came only with the replies. So any disturbance sent nearly all scans to one replica, and then all to the other.
   Scans of 0.1 s took 0.9, and the door, which heard of long queues, stayed at its narrowest.
2. **Scans waited for the returning node.** Its trial costs it 100 ms in the choice of a replica, which is less than the queue of a full node. Scans that it refused, or held until a hedge overtook them, took up to half of the room at the door.
3. **Merges and checkpoints** took up to half of a node's CPU for seconds. They come with or without a fault.
4. **The returning node's replay** ranked with clients' queries on the other nodes.

**Fixes.**
1. A scan of over 20 ms counts with its expected CPU for as long as it is open.
2. A node on probation that refuses a scan, or holds one up for 100 ms in vain, gets only what no other can take for 5 s.
3. A merge waits for each slice as background work does ([`Deferrable`](../../core/src/main/java/io/cutline/core/cpu/Deferrable.java)), until it is 60 s late or its shard closes. Columns and projections have threads of their own, so as not to wait behind it.
   A round of checkpoints pauses between shards while no core is free, and still begins each within its 25 s. Recovery itself gives way to nothing, though it shares a node's cores as before.
4. The replay is upkeep on every node that it asks, and divides no join among them.

**Tests.** `FullReplicasTest` (1 and 2; simulated, three cores did the work of 1.6 before and of 3.0 after), `MergesGiveWayTest` and `CheckpointsTest` (3), `QueryReplayTest` and `PartitionedJoinTest` (4). Each failed without its fix.

**Real runs.** The machine's speed drifted, and up to two fifths of its time were stolen, so only runs that went side by side compare well. The rows marked * had counters compiled in, and the third of those an earlier form of fix 2.

| fixes | cores a node | joins a second, of a measured capacity | refused | slowest, s |
| --- | --- | --- | --- | --- |
| none | 2 | 48 of 54 | **34** | 3.8 |
| none | 2 | 39 of 43 | 0 | 1.2 |
| none | 2 | 50 of 39, measured beside other work | 0 | 1.9 |
| none | 1 | 29 of 29 | **56** | 6.7 |
| 4 | 2 | 44 of 49 | **9** | 3.1 |
| 4, with the ahead-of-time cache | 2 | 55 of 61 | **10**, before the node returned | 2.7 |
| 4 with that cache, beside 3 and 4 without | 1 | 38, beyond both | **349**, beside **383** | 4.7, 5.4 |
| 4, beside 3 and 4 | 1 | 31 of 34, and of 26 | **66**, beside **57** | 4.5, 5.6 |
| 3, 4 * | 2 | 50 of 55 | **28** | 2.9 |
| 1, 3, 4 * | 2 | 95 of 106 | **353**, in the rebuild | 3.3 |
| all * | 2 | 63 of 70 | 0 | 0.9 |
| all (86820f11), with the script unchanged | 2 | 97 of 107 | 0 | 0.8 |

So fix 3 alone made little difference to the refusals, though it left about a quarter fewer joins over 1 s (365 against 477). One more pair, at 24 a second, refused nothing on either side.
On 86820f11 a flood of queries at four times the capacity was served at 47 of 49 a second, with a p99 of 2.4 s.

**Tried, and taken out** (5142b5e1 and 63bc4a75). While another node was away or had just returned, a load at its usual rate was answered late and not refused. Joins then took up to 17 s, far beyond the 2 s of promise 9,
so that only traded one promise for another.

**Cost.** A node that returns to a full cluster replays more slowly, and takes its share of scans later. A full node has up to 60 s more of unmerged segments, and keeps its log for up to 25 s longer. A node has two to four more threads.
No format or message changed. The benchmarks were not run again.

**Left.** Flushes, the commit of any one shard and the JVM's compiler, which took up to a quarter of a sound node, do not give way. If they leave less than the load needs, [queries wait, and in the end are refused](#waiting-out-a-fault).
A rebuild that outlasts the 30 s of probation is asked for scans again, and each costs a round trip. The fall in writes was not staged.

**Attacked.** Someone who had not written the replay's priority timed its work on the other nodes. It kept to idle cores and its floor. But the tasks of a divided join still ran there as clients' do, which is mended.
Beside two full nodes a wiped one replayed only 38 queries, where it otherwise managed 100 to 400, and so opened colder. That is not mended.

**Fixes 1 to 3 were attacked** by someone who had not written them. **A merge that gave way kept the memtables of the moment when it began,** which are charged to nothing once flushed: a node of 512 MB held two more than before the fix.
A merge now keeps only segments. `MergesGiveWayTest.itKeepsNoMemtableMeanwhile` failed without that, and it costs nothing.

Four endless joins and a flood of rewrites of 1 MB ran together for three minutes on 256 MB, beside the same on bcb5404. No write failed or took over 0.8 s on either. Segments levelled off at about 120 against 75, and the folder at 2.0 GB against 1.8.
By reading, a checkpoint holds no lock while it waits. With one replica of each shard, joins were right and took at most 0.9 s in the 12 s after a killed or paused node had returned, since probation only ranks a node last.
Many coordinators were not tried. The existing tests that changed only pass new arguments.

**Attacked.** That a merge keeps only segments was read by someone else: it never used the memtables, and releases the same reference. A node of 320 MB gave no wrong answer in a minute of rewrites and scans, nor after a kill.

## Waiting out a fault

**Seed 12106, traced** on 2ca1bfd5, on six cores of its own. The cut of 7.7 s did not come again: the oldest was 2.2 s. From the restart of all nodes on, 2 to 17% of the cores were idle. Joins took up to 7.5 s, and the node that had last restarted
refused two queries after the partition. So the door took the usual load for a flood, on nodes that recovery had slowed.

**Fix.** For two minutes after a node is listed as down, up, restarted or draining, a query whose wait is up keeps its place for up to 6 s more (`UsualLoad`). That ends for the whole backlog once one has waited that long in vain,
or once 32 have come faster than their shapes used to. The load is then within capacity but for the fault, so we let promise 6 go before the 2 s of promise 9.

**Tried again, and taken out: beginning them beyond the window,** which keeps the letter of those 2 s. It passed the simulation. On real nodes the queries filled their memory and took over 20 s, and more failed than before.

| `returning_node_slows_the_others.py`, one run each | before: failed, slowest | begun beyond the window | waiting |
| --- | --- | --- | --- |
| `slowed`, at 42 joins a second | 246, 7.7 s | | **0**, 10.0 s |
| `shared`, at about 78 | 833, 3.6 s | 992, over 20 s | 735, 9.1 s |
| `shared`, at 81, partly beside a build | | | 1,191, 8.9 s |
| `shared`, at 66, on a busy machine where the capacity drifted from 81 to 67 | 754, 3.8 s | | 806, 10.1 s |

The runs that waited lacked only the rule that a long query counts as four of those 32. With no option the script said `ok` before this fix, twice. On the final code `slowed` and seeds 43 and 12106 passed, once each. The slowest query of 12106 took 7.5 s.

**Tests.** `RecoveryBacklogTest`: about 500 refusals if the door hears of no fault, and under half as many if it does. The first two seeds had none, and the test required that. With CI's twenty seeds, 13 had some, so that case is again expected to fail.

**Cost.** Beside a fault, a refusal can come after 8 s in place of 2. A simulated flood of heavy queries then has a p99 up to a quarter longer. No format changed.

**Left.** With `shared`, the returning node takes half of the others' cores for some 25 s, at nine tenths of their capacity. No bounded wait covers that, so the script still says `BUG`. Its compiler and its catching up would have to give way to other processes.

## No late refusals

**How it showed.** That fix let a query stay at the door for 8 s and then be refused, where promise 9 has it begin or be refused within 2. And 13 of 20 simulated seeds still had refusals.

**Cause of those refusals.** While short queries wait, the long lane comes down to one at a time. So a few long ones used up their 6 s while the backlog was already shrinking. The first of them marked the whole backlog as a flood.

**Fix.** When `max_queue_wait` is up, the query is refused or begins, and either is final. One that begins is planned and takes its cut then. It uses the workers in its old place in the queue, as a query that has begun may already wait for memory.
After 6 s it may be one of 32 that run beyond the window. Our first version had no such bound, and let 2,024 simulated queries run at once. The backlog is a flood only once over 16 of a lane do that together. We chose 16 on the test's 20 seeds, four of which still had refusals with 8. Seeds 100 to 199 then had none. **Answers come no sooner than before, and can still take over 8 s.** What changes is that the cut is taken in time, and that no refusal comes late. If to begin means to scan, promise 9 is still broken.

**Where the promises do conflict.** If the nodes that are left cannot bear the load for good, the backlog has no bound. Some query must then be refused or time out, whatever the design. We refuse once the wait has passed about 8 s, since a longer queue would make every client late, and not only the excess.

**Tests.** `RecoveryBacklogTest.eachQueryBeginsOrIsRefused…` and `aLoadNearCapacityIsNotRefused…`, which was expected to fail and now has no refusal in 20 seeds. `fewOfThoseThatHaveBegun…` holds the bound, and `SessionTest.besideAFault…` the order of cut and turn. Each failed without its fix.

**Cost.** Such an answer's cut is older by that wait when it arrives, and is held for that long. Queries that have begun are still served after their backlog has been taken for a flood.

**Real runs,** one each, on trained builds, with the clients on one core in place of two. `slowed` had no failure, and its slowest join took 7.6 s. `cold_nodes_refuse_queries.py` had none either.

## Why `shared` still fails

We read each kind of thread's CPU every 3 s, before the bound of 32. At 55 joins a second, the two nodes use about 3.0 of their four cores. The third then takes 1.3 to 1.8 for 20 s, and 0.9 once it is open.
Up to 0.8 of that applies the writes that it missed, 0.3 to 0.6 runs its replay and other tasks, and 0.2 to 0.6 compiles. The others spend next to nothing more on it, so this is not work that is sent to the wrong node.

| one run each | failed as it returned | and as it was rebuilt | slowest, s |
| --- | --- | --- | --- |
| as it is | 122 of 1,837 | 171 of 1,930 | 14.0 |
| with no replay at all | 0 of 1,520 | 268 of 1,709 | 18.7 |

So a replay that gave way to other processes would not be enough, and we did not build one. Either cold code must apply writes more cheaply, or recovery must yield to other processes' queries, which leaves a shard on two disks for longer.
