# A restarted node with no saved rows stayed `waiting` until joins came (1142)

**Found** as a lead by a model's run at the real size.

**The cause.** A join index whose rows were not saved is built at the start, unless its classes are still to come. It was then left to the usual rule, which builds only what a scan has asked for. So the first joins after a quiet restart waited for a whole build.

**The fix.** Having been saved counts as being asked for.

**Test.** `SavedJoinIndexTest.oneWithoutSavedRows…`.
