# One message a cut on each edge

## The problem

A parent in the cuts' tree sent each child four calls for a cut: two probes of its clock, a question, and the cut. A late answer cost a fifth. On one core a call costs 0.75 ms at each end, and among 255 machines
the head of a branch made over 300 a second.

## The options

| | calls a cut | oldest cut among 1,000, at five cuts a second | |
| --- | --- | --- | --- |
| as it was, but slower | 4 | about 0.8 s | built, in 92cd73f6 |
| one call, answered at once, with answers in the next reply | 1 | about 1.4 s, by count: they climb one level a beat | not built |
| **one call, whose reply waits for the answers** | 1 | about 0.8 s | kept |

A reply that waits would widen the bracket by its wait, and so the hold of every write. So the child reads its clock twice, as NTP does: when the beat arrives, and when the reply leaves. The first reading was taken after the beat
was sent, and bounds the clock from above. The second was taken before the reply came, and bounds it from below. If a clock stalls or jumps, its offset moves one way only, so the hull of a probe before the instant and one after it still holds the truth.

An answer names the bracket that it is for, and no question. It is true of that bracket whoever asked, so a reply that is late, or that reaches a restarted parent, can mislead nobody.

The instant now lies four fifths of a beat *ahead*, between one beat's replies and the next beat. Otherwise it would wait a whole beat more for a probe after it. It also gives a new assembler's first round a probe before it.
Voters that do not assemble probe the heads twice a second. That was not timed by itself. Nearby it can only save a new connection, and at a distance a round trip.

## What it gave

There is one protocol for all sizes. Larger nodes keep two beats a cut, so they make two calls where they made four.

| | before | after |
| --- | --- | --- |
| calls for cuts that a node answers each second, among 1,000 simulated small ones | 20 | 5.1 |
| the busiest voter there, under load | 44 to 52% | 35% |
| the same among 255, at a quarter of the load | 47% | 31% |
| cut age on six real nodes, p50 and p99, ms | 314, 367 | 305, 356 |

A relay also merges its children's answers, so the assembler goes over its 552 groups ten times a round, and not once for each node.

The fault simulation passed its 2,500 seeds. Of 100 it catches a leader that does not check what it revealed in 29 and 27, and one that does not confirm its lead in 50 and 43. It now runs with the small nodes' timings too.

**Wrong guess.** Among 1,000 nodes the p99 of cut age is 1.17 s, and we took that for refusals. A least hold of 100 ms in place of 50 left it there. We now take it to be the rare stalls of single machines, which every cut waits for.
