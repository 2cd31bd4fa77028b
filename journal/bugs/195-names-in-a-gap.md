# Pages lost an index that their node had never seen

**Found by** a model's independent check of the promises, in the fix of bug 108.

**How it showed.** An index was made and deleted while a node was paused. At a cut from between, that node gave 10 hits for 20 (`repro/fixed/pages_lose_an_index_that_a_node_never_saw.py`).

**Cause.** `FormerNames` compares the states that a node adopts, however far apart they are.

**Fix.** A pattern gets 409 if the cut has an index that the node never saw, or lies among skipped versions in which an alias changed. Refusing every skipped version was rejected, since nodes skip some all the time.

**Test.** `TargetsTest.whatCameAndWentUnseenIsNotTakenForNothing`.

**Cost.** A pass over the indices, for a pattern at a cut that is older than the node's state.
