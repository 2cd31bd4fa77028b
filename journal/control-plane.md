# A thousand nodes, apart from their queries

## The problem

The aim is 1,000 one-core nodes that hold 552 groups, with membership and cuts under 30% of the busiest core. A round
trip costs such a node 60 to 100 µs, and a peer that has not been spoken to lately can take seconds to reach. So each
node needs few peers, and the same ones. At 4b02d2b the assembler called every node 40 times a second, every change sent
the whole state to every node, and a bulk called up to 480 leaders.

Real figures are single runs on cold one-core virtual machines about 1 ms apart, whose tunnelled network costs more CPU
than the process does. They are in [results/control-plane.txt](../results/control-plane.txt). Up to 16 nodes nothing is relayed.

## Cuts

The nodes, in order of name, are cut into runs. The last of each heads it, and divides the rest again. Every message
names the nodes that it is for, so there is no tree to build or repair.

**Brackets compose.** A relay is told that its own clock read from `early` to `late` at the instant. It probes its
children as the assembler would, and carries a probe from before `early` and one from after `late` to that interval. A
leader gets the same question as before with a wider bracket, and makes the same checks. A relay can only lose answers.
We did not build the other way, in which relays pass readings up, since the assembler would still work for each node.

Simulated, 1,000 nodes and 552 groups (`LargeClusterTest`, with `-Dcutline.fanOut`):

| children a node | calls a second, busiest | most peers | oldest cut |
| --- | --- | --- | --- |
| all | 40,040 | 999 | 350 ms |
| 32 | 1,320 | 32 | 399 ms |
| **10** | 440 | 11 | 449 ms |

**Answers trickle.** A relay that waited for all its children would let one dead node stop every index, and one with a
deadline would never hear a slow leader. So it replies when all have answered, or 20 ms after the first did, and is
called again for the rest (`Trickle`). Writes and health use the same call.

**A failed relay gets a deputy.** A head is passed over for 10 s if it is late for ten probes while a sibling is prompt,
or is listed as down. Slow counts as silent, since a slow head widens every bracket below it. In simulation the oldest cut
anywhere is then 1.25 s, whether the relay crashed, paused or was cut off, and 1.85 s if two levels fail at once.

The fault simulation also runs on ten nodes in three levels. It passed 5,000 seeds before deputies, and 3,000 with them.
It catches a relay that passes on only the start of its bracket in 44 of 500 seeds, and the planted bugs as it does without relays:

| planted bug, of 100 seeds | flat | three levels |
| --- | --- | --- |
| the leader does not check what it revealed | 24 | 34 |
| the leader does not confirm that it leads | 5 | 2 |
| each shard's newest reader | 100 | 100 |
| a new assembler ignores the last one's cuts | 96 | 96 |

The second row was low through [a fault of the test](cut.md), and is now 58 and 57.

It found a bug of mine. A relay that was taken back dated cuts by the readings of its last turn, so a new cut
looked 10 s old. Dropping old readings sooner cured the first seeds, but not one that failed once there were deputies. Now no cut is dated before an earlier one.
Seeds 4246 and 4870 then showed the same for a cut that arrived twice, the second time by a new route. It keeps the better date.

## Writes and leases

A tree would send every bulk through the same ten nodes. So nodes stand in a grid instead, and a call changes one digit of
its address at each hop (`Relays`). Calls that share a hop within 1 ms share a message, and are answered one by one, so a stuck group holds
up no other. Relays never retry. The sender does, by the rule that [already makes that safe](resending-writes.md).

| 1,000 simulated nodes, bulks of 500 | calls by the node that got the bulk | most peers |
| --- | --- | --- |
| direct | 300 | 963 |
| through the grid | 22 | 27 |

The price is up to two more hops, and 1.5 s for a write that meets a paused relay. Each group still gets an entry from nearly every
bulk, and that is most of the cost.

Leases on old cuts went from each coordinator to every node, and in a failover every coordinator has an old cut. They now spread
between neighbours, merged at each hop.

## Membership

Every node still polls the leader, and we built no tree or gossip for it: at 500 polls a second it fits, and no relay can make a
live node look dead. The poll is held for 2 s among 1,000 nodes, so a dead node is listed after 9 s. Nothing urgent reads that list.
The leader answers at most 100 polls a tick, with the difference from the caller's state. In simulation a node going down costs
it 69 KB in all. Opening 480 groups still costs 55 MB, since every node must hear of every group.

## Placement

Each index used to shuffle the nodes into a ring of its own, so the sets of three that share data grew with the indices. Now there is one ring, in
which zones take turns, and each group starts where the last one ended. 3,023 groups of 40 indices on 100 nodes lay on 100 sets, and needed no move.
On six nodes each node and one partner hold everything. Later moves put zones first, then load, and only then prefer a set that exists.
So the bound is not kept: one drain took those 100 sets to 182. A strict bound would have to give up even loads, or move whole runs when a node joins.

## On real machines

**99 nodes**, with 171 groups, idle:

| | assembler's process | its whole machine | median process | sockets of a typical node under load |
| --- | --- | --- | --- | --- |
| before | 25% | 67% | 10% | 354 |
| after | 24% | 46% | 12% | 96 |

That is a smaller gain than the count of calls suggests, and the median node, which holds five copies, gained nothing. A node with two
copies, in a cluster of six, idled at 4.5% after three minutes. A relay adds about 4%.

The old code collapsed under 18,000 writes a second, cold: 1,427 of 1,440 bulks had errors. The new took 10,000 a second at a p99 of 203 ms, once
warm. Those are different loads, and the new code was not given the old one's. At 5,000 a second, with no write failed, lost or doubled:

| fault | slowest bulk | oldest cut |
| --- | --- | --- |
| a relay is killed | 2.4 s | 3.0 s |
| a relay is paused for 7 s | 1.7 s | 2.3 s |
| a relay runs a fifth of the time | 0.4 s | 1.0 s |
| the assembler is killed | 2.3 s | 3.5 s |

The slow node was not listed as down, lost no leadership, and caused no move. The fault check on 18 nodes, with six faults, found no violation.

**1,000 processes** ran on 99 machines, with the five voters alone on theirs. The others shared a core among ten or eleven, so they were far slower than
real nodes. Each attempt met a bottleneck that the simulation, in which work takes no time, had not:

| | what happened | why | change |
| --- | --- | --- | --- |
| 1 | No cluster after 100 s. 511 times a node was listed as down, and the leader's queue of connections overflowed. | A parent took over the children of any head that was down (fab0ccd), so the worse things got, the more nodes the assembler probed. And each waiting node greeted all five seeds. | Deputies, which bound a node's children. No probes until there is an index. One greeting at a time. All 1,000 then joined within 50 s, and none was listed as down. |
| 2 | The leader's machine was 43% busy with nothing to do. | The transport pinged every connection whose poll was being held. | It waits longer than a poll. 20%, of which the process is 8%. |
| 3 | Asked for 480 groups, the leader's machine saturated, and other voters were left hundreds of versions behind. | Each group's leader asked again twice a second to record that it had started. | One request at a time. The process then peaked at 29%, and its machine at 54%. |

After that the index **still did not open** in its two minutes. Eleven groups of 480 had no leader, and each had a copy on one of a few shared machines that were starved, with
collector pauses of over 2 s. We take that for the cause, and had no machine time left to show it. So cuts and writes have run at 1,000 nodes only in simulation.

Two more came up on the way. Every slow write polled its group's three copies, which feeds an overload; such groups now take turns, 50 a second. That was reasoned from the
collapse above, and not measured alone. And a test of moved nodes once left a group stuck for good. The likely cause is older than this work: a node's first state did not correct
an address from its old roster. `DiscoveryTest` shows that bug.

## Known limits

- Adding the parts, the busiest process at 1,000 nodes should be near 30%, of which its own copies are some. That is a projection. With these machines' tunnel it is about twice that.
- A relay, a voter, or a node with more than two or three copies idles above 5%. By its threads, most is Raft and the network: each group has five heartbeats and ten checks of leadership a second.
- Places in the tree and the grid go by the order of names. A node that joins shifts them, which costs new connections and the rounds under way. Idle connections are never closed.
- Each seed keeps two or three connections from every node.
- A leader that can reach the assembler but not its own relay stopped its index's cuts, until calls [went round broken links](slow-nodes.md).
- `_count` and mapping changes still call every group, though through the grid.
