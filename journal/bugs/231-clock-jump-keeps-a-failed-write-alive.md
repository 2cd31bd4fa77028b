# After a jump of its sender's clock, a failed write replaced a later one

Found by a model's independent check of the promises. It is a hole in the fix of [121](121-late-requests.md).

**How it showed.** A node was cut off, and its monotonic clock jumped 40 s. Its next write got 503 after 20 s, and was applied over a later one when the links returned (`repro/fixed/failed_write_after_a_clock_jump.py`).

**The cause.** A sender reckons a request's expiry from its leader's last word and its own clock since, so a jump put the expiry off. A jump after sending brought the 503 forward instead, with the same result. Changes to the metadata had both flaws.

**The fix.** A node that is cut off cannot tell a jump from a pause. So `AwakeClock` counts neither: it leaves out every step of over a second. Expiries are reckoned by it, and a request that may have arrived fails only once that clock has
passed its expiry. No attempt is sent after the deadline by the ordinary clock, or a woken node would send what its client gave up long ago. `KnownIndices` had a detector of pauses of its own, and now uses this one.

**The tests.** `ResendSimulationTest.aJumpOfItsSendersClock…`, and `LateChangesTest.aChangeThatHasFailedIsNotApplied…` and `aJumpOfTheClock…`.

**The cost.** After a pause of some seconds, a node's first request to each group is sent twice. A change to the metadata that a pause outlasted fails up to 20 s later. So does a write, unless its leader tells the time first. None of that was timed.

**What is left.** A jump of under a second is counted. An expiry has one second to spare, which it shares with a leader whose clock runs slow.
