# A new index held up every cut

Found by the developers, in their own tests and reviews.

**How it showed.** In the fault check of the [refused work](../refused-work.md), seeds 708 and 710 broke promise 4 while indices were being created.

**Cause.** The assembler waited 1.5 s for any group that it had never heard. That is meant for its own first moments, but a new group on a busy machine takes as long to elect a leader.

**Fix.** An index that has been in no cut is waited for only once all its groups have vouched.

**Test.** `CutServiceTest.aNewIndexHoldsUpNoCutWhileItHasNoLeader` failed before. The two seeds were not run again.

**Cost.** None that we know of.

**Attacked.** Fifteen indices were created on three real nodes, twelve under a name that had just been deleted, and seven with one node dead. Each was queried at once from another node, then written with a refresh and joined. All answers were right.
