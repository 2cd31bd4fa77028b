# Replicas went to full disks, and stayed where they kept failing

Found by a model's reading of the journal and the code (K61). It is what [bug 225](225-rebuilds-that-wait.md) had left.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new or restored index went to a full disk | The node that places it knew nothing of other disks | The metadata's leader names the nodes to avoid in each answer to a poll. Evening out avoids them too, or it would move the empty replicas there at once | `RoomsTest` |
| A replica whose folder could not be written stayed yellow for good, beside a spare node | Only the probe of the whole disk could give a node up | A poll tells of replicas that have failed three times without a minute's service. After `--rebuild-after`, such a replica moves | `UnwritableDiskTest`, `RoomsTest` |
| A move whose newcomer kept failing never ended, and held one of that node's two places | The same | The move is called off. If no other node can take it, it counts as stalled | `RoomsTest` |

A replica moves only to a node on which none has failed for 10 minutes, and only while its group has a leader. So one that fails everywhere does not wander, and among three nodes it stays and is tried again. These are ordinary moves: no rule for voters has changed.

A node is never barred, only avoided. Otherwise a mended disk would keep a small cluster yellow for 10 minutes, and a full one would cost a new index a replica or a zone.

**The cost.** Two skippable fields of wire level 8, empty while all is well. So none of this happens before `finish-upgrade`. An index that is made beside a full disk has fewer groups.

**Passing the limit on groups.** A rebuild may give a node one and a half times its limit, which is three quarters of its threads, memory maps, files and direct memory. But each idle replica also takes 90 to 160 KB of heap, which nothing counted. Where the heap sets the limit, that is up to 47% of it, beside a pool of 55%. What replicas take beyond about the limit is now charged to the pool (`IdleHeap`, `DataServiceTest`), so such a node refuses large requests sooner.

No node was seen to end. One of 256 MB with 768 groups lived through three runs of `groups_beyond_the_limit_end_node.py` before the change. Its three cores were saturated, and beside two large queries it saved 2 bulks in 50 s, against 41 with 12 groups. Charging every replica was tried first: 19 of 24 bulks of 6 MB then failed, and nodes within their limit would have lost most of their pool too.

**What is left.** A failing replica of the metadata is not moved, though health names it and a drain moves it. A new leader forgets which nodes are avoided, and may try one again. A voter that restarts and then leads counts a node's time away from its own start. A leader sends a rotten file until its own check finds it.
