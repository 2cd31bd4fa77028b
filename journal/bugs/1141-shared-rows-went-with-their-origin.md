# Ending a reshape after a pause in the joins dropped the join index (1141)

**Found** by a model's independent test of reshapes, once.

**How it showed.** `DELETE _reshape` dropped a join index that the other edition was sharing, and joins waited for a whole build.

**The cause.** The rows of a deleted origin waited for a successor only if a join had asked for them in the last five seconds. Whether a successor already read them was not asked.

**The fix.** They also wait if one does, and it inherits them at once. Why that tester's rebuild then failed for 90 s was not found.

**Test.** `ReplacedOriginTest.rowsThatASuccessorShares…`.
