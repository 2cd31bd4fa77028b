# Delegates: one-core voters for a thousand nodes

## The problem

On [a thousand machines](1000-nodes.md), voters of one core first let no cluster form, and then lost their leader. The mends of that time made nodes wait their turns.
In simulation the cluster then formed in 93 s, with three leaders on the way, and the last had no idle time.
Each node still opened three or four connections to every voter, and made every poll, report and check against the ledger by itself. A call costs a small machine about the same whatever it carries.

## The design

**A delegate only carries.** A node of a crowd gives its call to one of ten delegates. That one sends the voter all that it has of that kind, at most twice a second, and waits for the answer before it sends more.
The voter takes each call out, and handles it as if it had come by itself. Answers that begin alike, as those with a new state do, are sent once.
To every protocol this is a slow network, so none needed a new proof. A lease still runs from when its holder asked, and is still granted after a quorum's word that came later. One thing is added: a bundle names its callers' history, which their own connections would have shown.

**No delegate can make a live node look dead.** A call that fails, or has used half its time, also goes to the next delegate. The last way is the direct one, and a node whose lease is running out takes it third.

**A newcomer greets one seed.** If that seed knows of more than 16 newcomers, and follows a leader whose voters are most of the newcomer's seeds, the other seeds are not asked. It names two of the first newcomers as *guides*, which serve as delegates until the state lists a crowd.

Up to 100 nodes that take queries still poll the leader themselves. Their polls are held, so they hear of a change at once, and a query whose cut names a newer state would otherwise wait for a call.

| option | why not |
| --- | --- |
| Leases on the cuts' beats | There are no beats until there is an index, which is when the voters suffer most. A grant would need its holder's request from the beat before, and so a new proof. |
| The heads of the cuts' tree as delegates | They go by the order of names, so each node that joins changes all of them. By hash, about fifty nodes have the job while a thousand join. |
| A delegate grants leases out of its own | It needs a proof about two clocks, and the leader would no longer know who has heard of a change. |
| Polls held in a bundle | A bundle is answered whole, so a node that lags would wait for those that do not. |

Only the last design was built. These were weighed on paper.

## What it took

`StandIn discover_within=10`: 994 cold nodes start within 10 s, and a call costs a voter 5.5 ms at first, and 2.5 later. That is dearer than the real voters were. Each row is one run, and has the changes above it.

| | outcome |
| --- | --- |
| e3577a30 | all joined after 93 s, in the third term |
| bundles, with voters as the first delegates, and one greeting | no better: after 40 s the voters still had no idle time |
| guides that are not voters | collapse. The leader got 105 bundles a second, most of them nearly empty |
| a bundle waits for the last one's answer | collapse. The first hundred had a state of a small cluster, and so greeted and pinged as in one |
| whoever has guides counts as one of a crowd, whatever its state says | a second term. Callers left two guides for the direct way, and the leader spent its time on their connections |
| ten tries through guides before the direct way | half had joined after 15 s, in the first term, and the last after 46 |
| no turns to wait for beside delegates | three terms, and 66 s. A failed bundle had stopped its delegate for good, and once that was mended the leader got all the polls. Those that timed out pinged the voters |
| no pings beside delegates, and no queue at the leader for polls in a bundle | **half had joined after 13 s, nine in ten after 15, and the last after 22, in the first term.** The 552 groups had cuts 50 s later, against 58 |

The first wrong guess was that bundles would be enough. **What swamps a small voter is connections,** at three calls each, and every fallback opened one.
The second was that the leader's old limit of 600 answers a second did no harm. A bundle waited there for its last poll, its callers asked again, and the queue never emptied, on a leader that was a fifth busy. Groups then failed to start in time, and were replaced.

## Also found, by reading and timing at this size

| | change |
| --- | --- |
| Each starting node asked every seed for its recent queries, on a new connection. That is five times the cost of its one greeting. | One of a crowd does not. |
| Each node that joined asked every voter for former names and the ages of cuts. | These go in bundles. |
| One plan of the placement took the leader 150 to 420 ms, and each new state calls for one. Two steps were quadratic, which placing an index took 150 to 600 ms for. | Without those, placing takes 30 to 170 ms, and a plan 120 to 240. A crowd's leader then rests ten times as long as a plan took. |
| Hundreds of replicas each wanted a hearing of all nodes, so hearings ran back to back. | Among small nodes they rest for half a second. |
| Voters relayed writes, as any node of the grid does. Under the cold load that was most of their calls. | Among small nodes they do not. |
| Ten deaths were listed one by one, and each new state is written to a thousand disks. | A crowd's list changes at most every 1.5 s. |
| The leader greeted the seeds twenty times a second. | In a crowd, four times. |

The gains of these were not timed apart.

## How we know

`DelegatesSimulationTest` runs twelve nodes with delegates through crashes, pauses, partitions, deposed leaders, overtaking messages, and clocks that drift, jump and stand still.
It requires that no lease outlasts its state, and that every state is one that the log had. 200 seeds passed. It catches three planted bugs: a delegate that answers from memory, one that mixes up answers, and one that asks once for all.
Its first judge was wrong. It dated a version by its commit, and in one seed of 40 the leader had yet to hear of that. It now goes by when a voter applied it.

A dead, paused, slow or cut-off delegate costs no other node its lease or its place in the list. Nor does a leader that reaches only one delegate. Below wire level 9 nobody uses delegates.
The stopped delegate got past all that, since nodes fell back on the direct way. `CrowdTest` caught it, and `BundlesTest` now does.

**The simulation hid one bug altogether.** The mend for the leader's queue held a poll's deadline against an earlier reading of the clock. In simulated time the two are equal. On real nodes the poll waited for the next change of the state, and leases lapsed.
`rolling_upgrade.py` on eight nodes found it, as they finished the upgrade. The test's leaders now have clocks that move between readings.
With that mended, the same run kept promises 1, 2, 3, 5 and 6. It still said `BUG`: the p99 of cuts' age was 1.9 s on a saturated machine, and one query met a broken pipe on a node that had restarted 13 s before. That was before delegates came into use, and we did not find its cause.

`step.sh rehearse` ran 32 real processes that claimed one core each, and started together, with `-Dtests.knob=metadata.delegates_above=6`. They bore all five faults, no request failed, and 363 of 363 answers were right. The machine was saturated by other work, so its times say nothing.

## The price, and what is left

- A node that polls through a delegate hears of a change up to 2.5 s late if it takes queries, and otherwise 4.5. Requests still wait 8 s for it.
- With over 100 nodes that take queries, each change has some queries wait up to half a second for the state.
- A small node with an empty folder may wait 6 s longer if the one seed that it greets is silent.
- While hundreds join, a few may be listed as down for a moment. The scripts wait for eight quiet seconds before they place an index.
- The simulated leader has no idle time while they join, and is 60 to 95% busy while the groups open. Killed just after that, with every node cold, it left cuts 5.8 s old.
- The simulated seeds have founded the cluster before the others start. Only the rehearsal began before that.
- `SmallNodesTest` with `-Dcutline.crowd=true` wants 800 nodes joined in 15 s. It fails with 21 s, and failed with 19.8 before this work. Its nodes skip discovery, and so have no guides.
- `promise_check.py` on eight nodes with delegates (seed 7302) found no wrong answer or loss, but once broke promise 6. Cutting off the leader aged cuts to 8.0 s on a saturated machine. On a quieter one that was 4.5 s, and 3.3 without delegates. Each is one run, so delegates are not ruled out.
- The assembler is still on the leader, and is about a quarter of its calls.
