# Slow nodes and broken links

## The problem

Promise 6 is about any one node, slowed by any amount or cut off from any of its peers, for however long. The fault check's faults
lasted 8 s, and a query may use a cut for 30, so it never saw what an outside check with longer ones did. Raft asks only that a leader be
heard. A cut asks more: that it confirm its term within a second, and that the assembler reach it.

These are single runs of local processes on a busy machine, with ten joins and ten bulks a second to the sound nodes.

| fault | before: oldest cut, failed queries | now |
| --- | --- | --- |
| a leader sends 1.1 s late, for 45 s | no cut at all, 151 of 444 | 2.3 s, none |
| the assembler does | no cut at all, 152 of 445 | 2.2 s, none |
| the link from the assembler to a leader is broken, for 80 s | no cut at all, 484 of 778 | 1.6 s, none |
| a node is stopped for 0.5 to 2 s over and over, ten ways | up to 5.6 s, none | up to 2.8 s, none |

A slow assembler also widened every bracket, and each leader lengthened its hold to match, up to 2 s. So every write waited on a node
that it did not need, against promise 8.

## The options

Only the last was built. The others were set aside by reading the code.

| option | why not |
| --- | --- |
| a longer timeout for term checks | moves the gap, and a cut takes several of the slow node's round trips |
| a leader resigns when its term checks are slow | it cannot tell its own fault from a cluster that is slow all over, where every leader would resign in turn |
| the assembler names the groups that nobody vouches for, and their leaders hand over | a hand-over takes three or more of the sick node's round trips, with timeouts of a second. Nobody judges the assembler. And moving a lead does not bring cuts or writes across a broken link |
| **peers compare round trips, and the sound ones act** | chosen |

## The rule

A node pings the peers that it works with (`PeerHealth`). A peer **lags** if six of the last eight pings, or two separate stalls, took 80 ms more than four times what another
peer's did. A ping that is still out counts with its age, so delay, loss, stutter and silence look alike. The other peer is asked for its own figure.

- **It reaches the laggard promptly.** The link is at fault, and calls for cuts, writes and metadata go through that peer (`Detours`). A clock
  probe that goes the long way still has its reading between its sending and its return, so the cut's argument is untouched.
- **It finds the same.** The node is at fault. In each group that it leads, the metadata's too, a follower whose log is the best stands at once,
  with the message that a leader would send its heir (`Takeover`). The sick node has no part in that, so its delay does not slow it.

A node that loses packets seldom lags for two peers at once, and has [a rule of its own](bugs/42-lossy-node.md).

The test is relative, so a cluster that is overloaded or spread over distant sites replaces nobody. The balancing of leaders hands nothing to a node whose pings do not keep up
with the third copy's, nor for 30 s to one that it or a fellow voter took a lead from. The relays' own pings and list of suspects are gone, as this does their job.

**The hold is capped** at 200 ms plus five of the group's own round trips. A fixed cap would stop all cuts of busy indices where every link is long. The
group's own round trip is something that its writes wait for anyway. The cap is above the 80 ms at which an assembler is replaced, so no delay falls between the two. It [rises where brackets stay wide](bugs/46-distant-sites.md).

## A wrong guess: narrow links

I expected pings to queue on a narrow link. But the fault check's connections share it fairly, so pings on the control lane came back at once and nobody was replaced.
At 2,000 writes a second the check passed all the same. At 8,000, with 3 Mbit/s, writes stalled for 37 and 40 s, and cuts stopped when it was the assembler.

Moving all pings to the write lane would let a heavy ingest set off detours, each of which fails the calls under way. So the copies of a group
send a second ping on that lane, and it counts only toward a takeover: the leader's appends must queue for 500 ms toward a majority of followers that reach each other promptly. A load that
would fill any leader's link could pass the lead round for ever, so each copy acts on this once in 30 s at most. With the same seed, writes then stalled for 2.8 and 3.6 s, and the oldest cut was 3.5 s.

## A second wrong guess: lost packets

The rule took it that loss looks like delay. The fault check's relays make it look so, since they hold back every write to a socket by itself. But on real machines at full load,
40% loss once aged a cut to 5.5 s, and the node kept its leads for 5.8.

`harness/scripts/packet-loss.py` has the kernel drop the packets, between network namespaces, and it broke the promise in 3 of 12 tries. The pings' times
showed why. TCP stalls for 200 ms or a multiple of it, and is prompt in between: `0 0 217 15 25 216 15 1`. Only about half of the pings are slow, so six of eight at both followers at once came by luck. Cuts
need several such calls in a row, and stop at once.

| rule | tries | oldest cut: median, worst | over 5 s |
| --- | --- | --- | --- |
| six of the last eight pings | 12 | 4.4 s, 6.6 s | 3 |
| or two separate stalls of 140 ms among the last sixteen | 20 | 2.4 s, 4.5 s | 0 |
| **and only one follower need be that sure, if the other has seen one pause of a third of a second** | 36 | 2.0 s, 3.0 s | 0 |

These ran on three nodes that shared three cores of a busy machine, mostly with the assembler as the victim. In the second row's worst case, one follower saw
a single stall in four seconds while the other was all but cut off, which led to the third.

Asking for fewer slow pings, such as three of eight, was set aside: one pause of half a second would then cost a node its leads, as if the election timeout had been halved. Pings that are sent during a stall
count as part of it for that reason. The pings that queue behind appends keep the old rule, since a flood of writes stalls them over and over on a sound link.

## How we know

`SlowNodeTest` gives every node of a flat and of a three-level cluster ten delays from 0.1 to 3 s and four stutters, and every link three faults. With the verdicts
switched off and the old hold, 20 of its 28 cases fail. The rest check that nothing is replaced where all links are slow or all messages queue, and one delay that is under the cap. The simulation runs the real rule over
a model of the election; `TakeoverTest` has the real one, and fails without the takeover. The planted bugs are caught about as often as before: 23, 45, 100 and 97 of 100 seeds.

The fault check on three nodes, oldest cut at a sound node:

| fault, for 40 s | at a leader | at the assembler |
| --- | --- | --- |
| 40% loss | 2.2 s | 3.3 s |
| the link between them broken | 1.8 s | 1.6 s |
| delay | 2.1 s at 1.2 s | 1.4 s at 0.1 s, 3.9 s at 0.4 s, 3.1 s at 3 s |

Writes that did not need the slow assembler took 15 ms at the median, and 18 before the fault.

The sweep of ten delays, 10 s at a leader and 10 s at the assembler, broke no promise: the oldest cut was 4.0 s, and the longest stall of writes 2.8 s. Nor did
14 faults of 15 s on five nodes, with 3.4 and 2.4 s. Under bulks at three times capacity, no lead moved and no detour was taken.

## Known limits

- A group needs three voters for a takeover.
- Raft's own messages take no detour. A follower that is cut off from its leader falls behind until the link heals, and health is yellow meanwhile.
- Above 16 nodes, polls of the metadata [go round a broken link](bugs/57-way-round-forgotten.md) only once the lease runs low, since a thousand nodes cannot all ping its leader.
- Pings cost a node up to 25 calls a second, twice that toward its fellow copies, and more while peers are slow. Among 1,000 simulated nodes the busiest went from 440 calls a second to 510. That has not been measured on real machines.

## A relay's return stopped cuts

After these changes, 1 of the 5,000 seeds of the simulation with relays failed (597): five seconds after the last fault one node's cut was
1,548 ms old, against 1,500. Our first guess was that a route flapped between a head and its deputy. A fix for that left the seed failing, and was dropped.

The trace showed two ordinary returns of a head, 0.7 s apart, each of which stopped cuts for about 0.75 s. A head that is passed over is still
probed, but it did not probe those below it, so it came back with no reading of their clocks. That is older than the changes here, which only moved the
seeds. Now it probes its branch for the last second of its wait, beside its deputy. In that seed no cut then got older than 500 ms, and
`SlowNodeTest` has the story by itself.

## The fine print at 10d010e9

With the default three replicas:

| what happens | what the cluster does | what you do |
| --- | --- | --- |
| A node dies, hangs or is cut off | Queries go to other replicas. Writes to the shards that it led wait under a second if only its process died, and otherwise 2 to 4 s. Once it has been back for 30 s, it gets its leads again. After `--rebuild-after` (60 s) its replicas are rebuilt on other nodes, if there are any without one. It may still hold a cut, so for up to 10 minutes every shard keeps the rows that are updated or deleted. A node gives that up sooner if half its spare disk goes, or after about 4 million writes for each GB of its heap. | Start it again, or forget it. |
| The same, for an index with learners | If it was a voter, a learner takes its place after `--rebuild-after`, with nothing to copy. If it was a learner, writes do not wait. `_cat/shards` shows which replicas are learners. | The same. |
| It returns with an empty or old disk | It neither votes nor answers from a replica until that has caught up. | Nothing. |
| It was replaced under its name, and then wakes | It counts in no quorum of which its replacement has been part, and exits once it hears that its name is taken. | Nothing. |
| It holds a shard's only replica, and returns at another address | After SIGTERM, while the metadata had a leader, the replica opens. Otherwise the disk may be a copy that lacks later writes, so it stays closed and red. So does one at the same address that is behind its last clean stop. A cluster of one is exempt. | Start the original at its address, or run `accept-data-loss`, which keeps all that is on this disk. A host name in `--advertise` can stay when the machine's address changes. |
| Old disks take the metadata back | Every node stores the newest state. If one has a state that the metadata lacks, that serves nobody, and health is red. After a power cut the metadata waits up to 4.5 s to hear from the nodes that were up, and longer among over 250. | Start every node, and run `accept-metadata-loss`. If clients have changed both sides, the side of the node that you ask is kept. |
| Two replicas of a group are lost or damaged | The third may have lagged, so the group stays red, and damaged files stay where they are. | Put a disk back, or see below. |
| Every voter that had some write returns with an old disk | If a cut or a learner has held that write, the index [has lost writes](../docs/operating/failures.md#lost-writes-and-damaged-files). It is red, and serves nothing. | Put the right disks back if you have them. Then run `accept-data-loss`. |
| A node's clocks stop while it is paused, or its wall clock steps forward | The time that another clock has counted is added to its cuts' ages, and taken off its leases. Requests wait until those are renewed. A node that reaches no other for 4 s refuses SQL on indices, unless it is alone in its cluster. | Nothing. |
| Every node loses power | A group resumes when **all** its replicas are back, as no disk can prove that it is not an old one. | Start every node. |
| A node fails while an index is being created | Its groups are placed on other nodes, 20 s later if many nodes have fallen silent. But if the leader of the metadata has restarted since the creation, it cannot rule out that they once took writes. The index then stays red until every listed node has been heard from. | Bring the node back, delete the index, or see below. |
| Two replicas of a group are away | Its writes fail after 20 s with 503, outcome unknown. Queries on its index read the last cut for up to `cutline.max_staleness`, and then fail. Other indices go on while the metadata has a majority. | Bring the nodes back, or see below. |
| A node cannot reach the metadata's leader by any way, or the metadata has no majority | After 10 s the node's lease on queries lapses. SQL on any index, and `GET` of an index or its mapping, then fail with 503 or 58000, since the index may have been deleted. Writes, `GET` of documents and `_count` go on for 60 s wherever a group has its majority. Then its write lease lapses: they get 503 too, and so does every user but the first. | Bring the nodes back, or see below. |
| A file is damaged | Checksums find it on opening or in a slow background pass. Once its group has a leader, or both other voters are intact and one has all that it had committed, the replica is moved to `damaged/` and rebuilt. Until then it counts as the one lost disk. An only replica stays red, with its files as they are. | Check the disk. |
| A disk fills | Under 512 MB, the node hands its leads to replicas with more space. A leader with no such heir refuses writes under 256 MB. A replica that cannot write fails and is reopened. Under 8 MB the disk counts as failing. | Free space, or drain the node. |
| A disk is slow, hangs or fails | Once syncs have taken over 0.5 s for 1.4 s, and four times as long as on the other voters, the node gives them its leads. So it does once an error of the disk has stopped one of its replicas. It gets none back until its disk has kept up for 30 s. A new index starts without it after a few seconds, if half of the nodes are left, and two for an index with replicas. If it writes nothing for `--rebuild-after`, its replicas are rebuilt on other nodes, as those of a dead node are. An only replica stays. | Mend the disk, or drain the node. |
| Overload | Requests get 429, or SQLSTATE 53xxx, and were not applied. | Send them again later. |
