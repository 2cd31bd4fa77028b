# A late message ended a move, and the only replica was dropped

Found by a model's independent test of the cluster, at fd08bf64.

**How it showed.** The taker of a drained replica was cut off as it reported the end of the move. The move was called off and begun again, and the old report ended the new one (`late_settle_drops_the_only_replica.py`).

**The cause.** A `GroupChange` is matched by value, and two attempts at one move were equal.

**The fix.** A group has a generation, which the leader raises with each plan that it logs. So nothing that was said under an earlier plan fits, of voters or of learners.

**The test.** `LateChangesTest.theEndOfAMoveThatWasCalledOffDoesNotEndTheNextAttempt`.

**The cost.** A field of wire level 8.

**What is left.** Below that level only the [reset of connections](121-late-requests.md) guards a move.
