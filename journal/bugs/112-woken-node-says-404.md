# A woken node answered 404 for a name that exists

Found by a model's independent test of the feeds, at fd08bf64.

**How it showed.** While a node was paused, an index was replaced by an alias of its name. As it woke it answered reads and writes with 404, which sinks drop (`woken_node_says_404_for_a_name_that_exists.py`).

**The cause.** The node resolved the name in its old state. `LeaderCall` then saw that index go, and said that there was none, though it does not know what the name means now.

**The fix.** A call whose index goes meanwhile fails with 503, which clients send again.

**The test.** `ResendSimulationTest.aWriteWhoseIndexHasGoneMeanwhileFailsSoThatItIsSentAgain`.

**The cost.** A request that races a plain deletion gets its 404 only at the second attempt.

**What is left.** The node does not resolve the name again by itself.
