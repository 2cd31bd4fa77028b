# `_mget`s were refused after a fault (1181)

**Who found it.** It was a lead of a model's independent reading of [the fix of 756](756-floods-of-mgets.md), and was never released. It has been shown only in simulation.

**How it showed.** After an outage of 1 to 5 s, a steady load of 50 to 70% of the capacity got 429s, in five of nine cases.

**The cause.** The requests that met the fault no longer counted, but they still had most of their rounds to go. Those slowed the newer requests, which then looked like a flood.

**The fix.** As for writes, what the fault has gathered is no flood for as long as it shrinks. In a flood half of each answer works it off.

**Tests.** `ReadWindowTest.whatAFaultHasGathered…` failed before. `aFloodThatFollowsAFault…` holds the other side.

**The cost.** A flood just after a fault keeps that backlog for twice the time that it would take to read.
