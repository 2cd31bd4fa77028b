# A node forgot its way round a broken link

Found by the outside check of f5f98ea.

**How it showed.** `broken_link_to_metadata_leader_flaps.py`: among 18 nodes, one whose link to the metadata's leader was broken was listed as down three more times in 47 s, and 14 of its 156 queries failed.

**Cause.** A way round lasts only while the node at its end is pinged. Polls of the leader ask for no pings, since it could not bear them from all nodes, so those ended 10 s after the trouble had.

**Fix.** A call that takes a way round keeps its destination pinged.

**Test.** `DetoursTest.callsWithoutPingsKeepTheWayRoundThatTheyTake` failed before. The script says `ok`.

**Cost.** Each node with such a link pings the leader and the node in between for as long as it stays broken.

**A leader that reaches one of many fellows.** They were tried four at a time, and what had been ruled out was forgotten, so with 12 or 40 fellows cuts stopped for over 5 s.
Above 16 nodes `Scouts` now asks each fellow once, every 2 s while no way is known, and the nearest is tried first. Those two cases of `FewLinksTest` failed before.

**A false "no leader".** Health left out the nodes that a relay could not reach. Its parent now asks those that it has not heard of within 1 s. `StatusCollectorTest` failed before.
A survey waits 1 s longer, for each level of relays, for a silent node that is still listed as up.

**The link to the metadata's leader.** `BrokenLinkTest` breaks or slows one such link, or all but a voter's. No node loses its lease, and none did before these changes, nor in single runs with 300 and 800 simulated nodes.

**Attacked.** The first way round is looked for only when the lease runs low, so the node was still listed as down once. Someone who had not written the fix made `BrokenLinkTest` look for that throughout, and four of its six cases failed.
Now a node whose polls have failed for 1 s has a voter pass word of it to the leader, at most once a second. That renews its heartbeat and nothing else: it earns no lease. Only a voter that has just answered in good time is asked,
so a node that is slow to all is listed as before. There are two new calls, which an older node does not serve. The merge of `PeerHealth` and `Detours` with other work was read, and no fault was found.

**That word was attacked** by someone who had not written it. A voter that was paused with a node's last word passed it on when it woke, and the leader listed the dead node as up for 3 s, even one that an operator had forgotten.
Word now renews only a heartbeat that has not run out. Both cases of `BrokenLinkTest.lateWordOfADeadNode…` failed before. By reading, word touches no lease, and that of a node which was replaced at another address is ignored.

A third person read that change, and found no fault. A node that is already down and cannot reach the leader is listed again only by a poll of its own, once it has found a way round.
