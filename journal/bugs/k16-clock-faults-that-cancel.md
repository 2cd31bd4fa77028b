# Two clock faults that cancel can tear a cut (K16)

**Found by** the developers, by reading. **Open.** `ClockSamplesTest.expectedToFail…` shows a bracket that lacks the true reading.

**Cause.** A clock that stalls and then jumps by as much gives the same probes as a sound one. So no rule on the probes can be both safe and narrower than the readings before and after the instant.

**What was tried.** The bracket was made of just those two readings. It then holds the true one, but is at least a beat wide, and every write is held for twice that. In simulation:

| | required | with that bracket |
| --- | --- | --- |
| a write, once a delay between sites has ended | under 30 ms | 99 ms |
| cuts' age, with sites half a second apart | under 1.5 s | 1.7 s |
| cuts resume, with the next assembler at the other site | under 5 s | 5 s |

That breaks promises 4 and 6 with no clock fault at all, so it was not kept. Sending extra probes just around each instant would help near nodes only, and was not tried.
