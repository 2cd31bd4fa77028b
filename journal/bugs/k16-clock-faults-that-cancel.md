# Two clock faults that cancel can tear a cut (K16)

**Found by** the developers, by reading. **Fixed** by [gates](../gates.md), from wire level 9. The next part of this page is from before that.
`GatedCutsTest.twoFaultsOfAClock…` tears cuts at level 8 and none at 9. It replaces `ClockSamplesTest`, which only showed a bracket that lacked the true reading.

**Cause.** A clock that stalls and then jumps by as much gives the same probes as a sound one. So no rule on the probes can be both safe and narrower than the readings before and after the instant.

**What was tried.** The bracket was made of just those two readings. It then holds the true one, but is at least a beat wide, and every write is held for twice that. In simulation:

| | required | with that bracket |
| --- | --- | --- |
| a write, once a delay between sites has ended | under 30 ms | 99 ms |
| cuts' age, with sites half a second apart | under 1.5 s | 1.7 s |
| cuts resume, with the next assembler at the other site | under 5 s | 5 s |

That breaks promises 4 and 6 with no clock fault at all, so it was not kept.

**A second try** used the same two readings, from two extra probes: one timed to come back just before the instant, and one sent just after it. Relays pass both on ([the patch](k16-probes-around-the-instant.patch)).
The bracket is then about a round trip wide, and holds the true reading whatever the clocks do. Of 62 simulations of slow nodes, distant sites and large clusters, one failed: cuts were 1.68 s old with sites half a second apart, against 1.5 s.
Real nodes shared three cores, with up to 2,000 writes a second, in one run of 20 s each:

| | 3 nodes, today | with the probes | 6 nodes, today | with the probes |
| --- | --- | --- | --- | --- |
| leaders' refusals, in about 200 rounds | 0 | 33 | 1 | 43 |
| p99 of cuts' age, in ms | 546 | 539 | 508 | 697 |

Today's bracket is the tightest of many probes, and this one rests on two, so each late wake-up probably costs a round. A cut needs every group's word, so at that rate few rounds would be whole among dozens of nodes.
That was not run. It also doubles the assembler's calls, and trebles them among small nodes. It was not kept, since promise 4 gives way.

**What seemed left to try.** That design with holds that do not shrink so soon, measured on many real nodes. Having each node notice its own clock's jumps would not do: by reasoning, equal stalls on three nodes can tear a cut with no jump.

## During an upgrade

Brackets of two real readings were tried again, since they would now last only while a node of 09c368c4 runs. `ClockSamples.bracket` gave the last reading before the instant and the first after it, and made no forecasts. In simulation, at level 8, one seed:

| | as it is | two real readings |
| --- | --- | --- |
| violations beside 200 pairs of faults | 13 | 0 |
| p99 of writes among 8 nodes, ms | 11 | 98 |
| among 40, through relays | 11 | 299 |
| the oldest cut, with sites half a second apart, ms | 1,350 | 1,750 |

It works where the assembler and the relays run this build. An assembler of 09c368c4 still tears cuts, so the bug would stay for part of every upgrade.
And with no fault of a clock it breaks promise 4 between distant sites, and makes every write of every rolling upgrade nine times as slow or worse. So it was not kept, and was not run on real nodes.
An upgrade by a full stop avoids the bug. `GatedCutsTest.expectedToFail…` shows it.

**Left to try:** gates for the nodes that have them, and real readings only for those that do not.
