# A node forgot its way round a broken link

**How it showed.** `broken_link_to_metadata_leader_flaps.py`: among 18 nodes, one whose link to the metadata's leader was broken was listed as down three more times in 47 s, and 14 of its 156 queries failed.

**Cause.** A way round lasts only while the node at its end is pinged. Polls of the leader ask for no pings, since it could not bear them from all nodes, so those ended 10 s after the trouble had.

**Fix.** A call that takes a way round keeps its destination pinged.

**Test.** `DetoursTest.callsWithoutPingsKeepTheWayRoundThatTheyTake` failed before. The script says `ok`.

**Cost.** Each node with such a link pings the leader and the node in between for as long as it stays broken.

**What is left.** The first way round is still looked for only when the lease runs low. In simulation, a leader that reaches just one of many fellows is slow to find that one, which was not touched.
