# Cut-off nodes admitted a deleted user on the word of a group that had gone (K30)

**Found by** the developers, by reading, and staged only in simulation.

**Cause.** A change to a user was acknowledged once every quorum of the present groups knew of it. Nodes that are cut off go by the groups that they last heard of.

**Fix.** The node that takes the change also counts the groups that it has seen move or go within a write lease.

It does not know a group that went while it was away, or before it started. The list of deleted indices and the groups' generations tell it whether there may be one.
If so, the change waits until no node has a write lease on a state from before then.

**Tests.** `LoginsTest.soDoesOneThatHasJustGone` and `andOneThatWentOrMoved…`.

**Cost.** Beside silent nodes that were such a quorum, the change takes up to 63 s. So it may beside any silent node, through a node that started or returned less than a minute ago.

**Left.** Below wire level 8 groups have no generations, so a missed move goes unnoticed.
