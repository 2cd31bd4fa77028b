# Cut-off nodes admitted a deleted user on the word of a group that had gone (K30)

**Found by** the developers, by reading, and staged only in simulation.

**Cause.** A change to a user was acknowledged once every quorum of the present groups knew of it. Nodes that are cut off go by the groups that they last heard of.

**Fix.** The node that takes the change also counts the groups that it has seen move or go within a write lease.

**Test.** `LoginsTest.soDoesOneThatHasJustGone`.

**Cost.** Beside silent nodes that were such a quorum, the change takes up to 63 s.

**Left.** A node does not know of a group that came and went while it was away itself, or went just before it started.
