# A report failed a replica whose Ratis was closing itself

Found by the outside check of f5f98ea.

**How it showed.** `HalfChangedTest.theLeaderRestartsAfterTheVoterOnItsWayOutHasStoppedVoting` failed now and then on busy cores.

**Cause.** Ratis closes itself when it finds that it is no longer a voter, and the next upkeep starts it again. A message that came in between read the closed log, and `Inbox` took the error for a failure of the replica.

**The fix.** While Ratis has closed itself for that reason, an error only refuses the message. If we closed it, or the replica is still a voter, an error fails the replica as before.

**Test.** `MoveTest.aReportThatMeetsRatisClosingItselfDoesNotFailTheReplica` closes it in the middle of a task.

**Cost.** None.
