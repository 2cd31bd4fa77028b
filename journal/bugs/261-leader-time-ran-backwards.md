# A leader's time could run backwards

Found by a model's reading of the fix of [252](252-suspended-leader-takes-a-failed-write.md). It was never released.

**How it showed.** In a unit test, a wall clock took steps of over a year, and then some thirty small ones. The leader's time fell back, so a request that had expired would have been taken.

**The cause.** That time added up the steps that `LostTime` keeps. Beyond 32 the oldest two are merged, and their sum is capped at a year.

**The fix.** It goes by a running total.

**The test.** `SecondClockTest.aLeadersTimeMakesUpForEachStep…`. It costs nothing.
