# Eighteen nodes on six cores

## The problem

[Seed 10118](promise-runs.md) of `promise_check.py` gives 18 cold nodes more load than their six cores carry, and kills the assembler. 886b2548 failed no query and was well after 39 s. Later code failed 274, and took 144 s.

## Wrong guesses

- **The compiler's flags.** Those nodes were untrained, and had only the quick compiler, so neither eager compiling nor the depth of inlining applied.
- **The small nodes' timings.** They were not in use. A node told the cluster how many processors its machine had, and not its `cutline.cores`. Each answered 19 beats and 30 pings a second.
- **[The beats](one-beat-a-cut.md).** We ran 18 simulated nodes with random pauses and delays, on both protocols. With pauses of 50, 100 and 200 ms on average, the median cut was 1.2, 2.8 and 5.4 s old before, and 1.4, 2.9 and 6.2 after.

## What the nodes did

On four cores, both builds took 3.2 of them with no load at all, and both collapsed alike under it. These are the calls that a node answered in a second, after the kill. Starved nodes gave their metrics late, so the figures are rough.

| | 886b2548 | b6c57f5b | with the three changes |
| --- | ---: | ---: | ---: |
| who leads a group | 28 to 49 | 25 to 88 | 10 to 30 |
| probes | 16 to 41 | 18 to 19 | 6 to 7 |
| pings | 26 to 35 | 23 to 58 | 17 to 19 |
| leases of old cuts | 9 to 17 | 8 to 15 | 3 to 6 |
| cut age, 50 to 80 s after the kill | 38 s | 20 s | 2.5 s |

Those runs were ended unjudged. We found no fault that only the later code has. Both were at the edge of a collapse that fed itself, and the first comparison was of single runs.

## The changes

1. A node's size is its `cutline.cores`. So more than 16 nodes that share a few cores use the sparing timings.
2. A replica is asked whether it leads no sooner than three of its own round trips after the last time. Any replica's answer used to allow another poll of all three within 40 ms. Doubling the gap while a poll was unanswered was tried too, and made writes too slow to go round a paused relay.
3. A query that waited for a second clock probed three more peers every 5 ms, which is over 100 probes if all are 300 ms late. It now does so whenever its wait has doubled.

They were run only together. `LeaderCacheTest` and `SecondClockTest` fail without the last two.

## Where it stands

On six cores the seed then failed no query to a sound node, and the cluster was well after 41 s. From 50 s into the load the median cut was about 1 s old.
b6c57f5b, straight afterwards on the same cores, failed 520 such queries, and was not well after three minutes. Each ran once.
**It still breaks P4, P6 and O18.** In the first half minute, while the nodes are cold, the median cut is 5 to 9 s old. The oldest was 29.4 s, just under the age at which a query fails, and writes stalled for 9.6 s.
