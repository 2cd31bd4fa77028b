# A deletion never ended while the metadata changed leaders (1101)

Found by a model, in `DeletionTest` under injected pauses, and listed as J13.

**How it showed.** No leader lasted much over 16 s, and a deletion that waited for a hung node's lease stayed unfinished.

**The cause.** Each leader timed that wait from its own term's start. So it did the thaw of an abandoned freeze.

**The fix.** Every node notes when it first hears of a deletion or a freeze (`PendingActs`), and goes by that if it comes to lead. Any lease that was asked for later came with the news, from whichever leader.

**The test.** `GrantsTest.aNewLeaderDoesNotBegin…`. The injected pauses were not run again.

**Left.** A node that restarts counts from its start.
