# A thousand small nodes, simulated

## The problem

[255 one-core machines](small-nodes.md) tipped over at 185 joins a second, and 1,000 were never run. Our simulations let work take no time, so none could show why. All figures here are single runs, and [the raw lines](../results/thousand-nodes.txt) are in section 10.

## The simulation

`StandIn` runs the real membership, leases, roll call, placement, cuts, health, second clock, routing of writes, exchange and door. Each machine has one core with one queue, and pays 0.75 to 1.2 ms for each end of a call.
A third of the machines are slow, all have pauses, and an idle path is slow to open. It judges every cut, a sample of each scan's rows, and the count of documents.

Raft, the shards and the operators are models. **It lacks** discovery, health requests, rebuilding and moving replicas, leads that are handed back, the join index, and the compiler. How cold a restarted node is, is a guess.
Real code runs in no time, so a slow loop over 552 groups would not show.

| 255 machines | measured | simulated |
| --- | --- | --- |
| a quarter of the load: p50 and p99, ms | 64, 165 | 78, 194 |
| the median machine, and the busiest | 35%, 52% | 35%, 73% |
| cut age p50, ms | 674 | 670 |
| 165 joins a second: p99, ms | 234 | 647 |
| 185 | tipped | tipped |

The prices come from those same runs, and were scaled once, by 6/7, to meet that median. So the first rows are a fit and no prediction. The last two are of 92cd73f6 with [the mends for a saturated set](small-nodes.md#one-saturated-set) switched off,
and cuts leased from 3 s, as on the machines. With those mends it carried 240. Gossip about old cuts was a large part of the simulated collapse, and we do not know that it was of the real one.

## The bottlenecks, in the order in which we met them

**The usual timings.** Without the sparing ones (ce3db692, before the prices were scaled), 255 nodes were 96% busy at a quarter of the load, mostly with probes, pings and that gossip. 2b570f3's timings and placement were written anew.
Left out: its rule that an index uses two thirds of the sets, which without splits would leave nodes idle for good, and shared last hops of writes, which gain nothing where a node leads one group. A cut is now leased from 10 s and not 3.

**1,000 nodes never formed a cluster.** Each first sync cost the leader a round to its voters. Callers timed out and asked again, and after three silences pinged every voter, to find a way round: 22,000 pings a second on five cores.
Now syncs share their rounds, and a voter that has turned away over 100 nodes says so, whereupon they take turns. We changed those together. All join in 12 s, and have cuts of 552 groups 20 s later. `SmallNodesTest` checks the joining with `-Dcutline.crowd=true`.

The late additions cost little. Write leases and roll calls ride on the polls, and the second clock on replies. Each stored state is charged 10 ms. Checks against the ledger and the groups' starts fill the leader's core for about a second.
Polls take about a third of it all the time, and it is 70 to 90% busy while nodes come and go.

**Four calls a cut** became [one](one-beat-a-cut.md).

**Calls in series.** Among 1,000 at the full load, for 6 to 12 s:

| | p50, ms | p99 | median machine |
| --- | --- | --- | --- |
| two levels, 16 × 15 | 113 | 232 | 43% |
| three, 7 × 6 × 6, relays hedged at twice their usual time | 92 | 250 | 44% |
| hedged at their usual time, as in the first row | 94 | 218 | 45% |
| and relays chosen by their own waits | 92 | 214 | 44% |
| and hedges after two deviations, not four | 95, 94 | 198, 207 | 45% |

The differences in p99 below 20 ms are noise. Relays head no branch of the cuts and are no voters, which was not timed apart. A relay is charged as much for a call as a worker, though it only forwards the request's bytes.

**One dead node was pinged by ever more.** A node that was asked for its opinion of a dead one began to ping it, found it lagging, and asked four more for a way round. Pings rose from 5 a second on each node to 15 within 20 s of the first death.
Now only a node that needs a peer seeks a way to it, and they stay under 8. This may be why the return of twelve nodes was so slow among the real 255.

**A hedged range hedged itself to death.** Runs that had been steady for up to a minute fell over within a second, at a chance burst of 10% more joins, and did not recover, with the median machine under half busy.
A hedge of a relay repeats the whole range on the same nodes. The slowest range got all the hedges, from dozens of askers that had each saved up 20 or more, at two levels. Now an asker may owe one and a half hedges for a range, and earns one back in 20 answers.
We found it from a tenth of the machines saturating together, and confirmed it only by the runs below.

Wrong guesses on the way to that. None stopped the collapse, and none showed a gain by itself. They are kept because each removes calls or herding from an overload:

- Hedge only when three quarters of the siblings have answered.
- Let the door hear the whole wait at small workers, and widen slowly after a queue.
- Count an open request at its true cost, put no node on probation for a stall, and ping and poll a slow node less.

Remembering waits of up to 50 ms, and not 10, did nothing and was dropped.

**A collapse that was ours alone.** A node that could relay two ranges got both, since the choice took the second for free. That is mended among small nodes.

**The seed did not decide the run.** Writes have random ids, whose encodings differ by a byte, and bytes were charged for. Runs before 8430c335 cannot be repeated exactly.

## Where it stands

999 nodes at 05b5aaab, 300 joins and 20,000 writes a second. The healthy row and the burst are of one seed, and the faults of another. No request failed, no cut was torn, and no document was lost.

| | seconds | p50, ms | p99 | cut age p99, ms | median and busiest machine |
| --- | --- | --- | --- | --- | --- |
| healthy | 12, 14 | 93, 91 | 186, 177 | 1,161, 1,368 | 47%, 70% |
| a burst of 400 joins a second | 3 | 109 | 269 | 997 | 57%, 79% |
| a node killed | 3 | 86 | 179 | 1,593 | 44%, 64% |
| one paused | 5 | 93 | 333 | 2,369 | 46%, 76% |
| the assembler killed | 7 | 89 | 174 | 1,823 | 46%, 73% |
| ten in a zone killed | 10 | 90 | 172 | 1,543 | 46%, 81% |
| all twelve return | 11 | 93 | 301 | 1,955 | 46%, 100% |

The aims were a p99 of 200 and 400 ms, and machines at most 60% busy. Nine in ten are. The runs are short, and earlier builds looked as good for as long before they fell over, so the burst is the better evidence.
255 nodes kept the same aims at a quarter of the load, with 393 ms at the return. At half they refused joins after the zone's fault, and at the full load they collapsed. Neither was run again after the last mend.

## One real branch

27 processes, each on a core of its own, on loopback: seven sets of orders behind relays, with the scans and writes that each has among 1,000. At 300 joins a second p99 was 20 ms, and 18 to 21 through a kill, a pause and the return,
on cores 24% busy. No request failed. That lacks the tunnel, which is most of a call's cost, and it is from before the changes to hedging. The script missed the assembler, which is mended.

## Also seen

With relays chosen as for larger nodes, another division into ranges made a scan of a lost shard take 11.6 s to fail. We take it that the range's relays were the lost replicas themselves. Small nodes' relays are of several sets. For larger nodes that cost more calls, so they keep their choice and their ranges.
