# A query could be refused memory while idle cursors still held it

Found by the developers, in their own tests and reviews.

**How it showed.** `IdleCursorsTest.thoseThatFillTheNodeWithBuildSidesGiveWayToRunningQueries` failed once: a cursor got "the query needs more memory", and not the error of one that was closed while idle.
It did not fail again in repeated runs, so which of two causes it met is not known.

**Causes.**
- The test woke all its 22 cursors at once. Measured, they then held 86 to 94% of the pool and none was idle, so the last could rightly be refused. This is the likelier one.
- By reading: idle cursors were ended once for each charge, for just the bytes that it lacked. If another query took those first, the charge was refused.

**Fix.** The test closes each cursor once it has read from it, and asserts what it did before. And a charge goes on ending idle cursors until it fits, or they are down to their share.

**Test.** `MemoryPoolTest.theLastResortIsUsedAgainIfARivalTakesWhatItFreed` failed with one attempt only.

**Cost.** None in formats. A query may end more idle cursors than before, but only while they hold more than their quarter.

**Attacked.** Someone else read the change, and found the test as strict, and no endless loop. They saw that two charges at once could end cursors on a stale count. A charge now counts again when it finds a cursor gone, which no test stages.
