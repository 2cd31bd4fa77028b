# A single node that grew at a new address closed its indices

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** A cluster of one was stopped, and started at another address after a newcomer. Every index was red until `accept-data-loss` (`growing_at_a_new_address_closes_every_index.py`).

**The cause.** A cluster of one may move freely. But the leader holds a name for its old address for 3 s, and listed the newcomer meanwhile. So the move was judged in a cluster of two.

**The fix.** The leader of a cluster of one lists no other node until it has heard its own, and lists that as it is.
Judging a move by the state before it would not have helped, since the two were listed by separate entries. It would also have changed what stored entries do.

**The test.** `HeartbeatsTest.aSingleNodeIsListedAtItsNewAddressBeforeANewcomerIs`.

**The cost.** Such a newcomer joins up to 3 s later.
