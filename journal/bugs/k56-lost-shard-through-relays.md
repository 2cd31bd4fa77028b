# K56 and bug 228: a query of a lost shard failed late through relays, and never among small nodes

K56 was found by the developers, in simulation. Bug 228 was found by a model that read the code to fix it.

**How it showed.** With a group's three replicas paused, a scan through relays took up to 12.3 s to fail, where 10 are promised. Among more than 16 nodes of one or two cores it had not ended after 30 s, with or without relays.

**Causes.**

- Silence was judged only when an attempt was given up, after 3.5 s, and a verdict took two rounds of those. The time that had gone on relays, which are often the lost replicas themselves, came on top.
- Where no hedge is sent, each relay was waited out in turn, though the others had long been silent too.
- A small node that is suspect gets no hedge. So the replicas were asked in turn, and were never found silent at once. That is [an earlier bug](scan-among-silent-nodes.md) again, by another way.

**Fix.** A split has 8 s from when it was first asked for, and the groups of a range inherit its clock. After that its replicas' silence is judged at each look. They must still have been silent together for 4 s, by the
coordinator's own ticks. Whenever a silent node is not hedged, its fellows are probed, and those that are as silent are given up with it. A relay that is known to have been silent for 3.5 s is left after 250 ms.

**Test.** `LostShardTest`, in simulated time. Seven of the eight cases of `whicheverGroupIsSilent` failed before.

We also ran 300 random stories of five scans among 48 nodes, with one group and up to 39 further draws of nodes paused or crashed, and fan-outs from 2 to 8.

| rule | stories with a scan over 9.8 s |
| --- | ---: |
| the inherited clock, and fellows given up together only among late nodes | 21 |
| and fellows always, and known relays left early | 3 |
| and no further relay once one has been waited out, which we dropped | 3 |

Those three had fan-outs of 2 or 3 and at least 15 nodes away, and took up to 10.7 s from the scan's start. We take it that a relay first gave a page of the sound groups, which starts the clock again, but did not trace them.

**On real processes.** `repro/fixed/lost_shard_hangs_among_small_nodes.py` pauses a shard's replicas among 17 small nodes. On c2731c67 the query had no answer after 30 s. It now fails after 8.2 s, and names the shard.
So few nodes use no relays for a scan, and that part has run only in simulation.

**Cost.** Among late nodes, some scans of a lost shard used to fail after 4 to 7 s, and now take 8. Among small nodes, a scan whose replicas all say nothing for 8 s now fails, as among larger ones. After a second of that,
each gets about five small calls a second from each coordinator that waits. No format or protocol changed.
