# `HalfChangedTest` lost its leader on overloaded cores

Found by a model's run of the tests on overloaded cores.

**How it showed.** Two cases failed in one run. With the test's JVM stopped for 0.9 s after each 0.4 to 0.9 s of running, three of eight failed with `NotLeaderException`.

**The cause.** The test was wrong. A stall longer than the election timeout of 500 ms rightly ends a leadership, and `changeMembers` then fails and must be called again, as its contract says. The cases called it once, while setting up.

**The fix.** They ask again, as `MoveTest` and a replica's owner do. The two that stop a change halfway ask until the leader has logged it. No assertion, fault or timeout changed.

**The test.** All eight cases passed in three of three runs under the same stalls.

**What is left.** The cases run on real Ratis and a real clock. A stall just after a half change is logged, and before it is sent, could still spoil its staging. That was not seen.
