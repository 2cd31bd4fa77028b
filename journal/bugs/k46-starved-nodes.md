# K46: nodes that are starved of CPU get old cuts

Found by the developers, in [their runs of the promises](../promise-runs.md). **It is open.**

**How it showed.** [Eighteen cold nodes on six cores](../starved-nodes.md), and five that shared their cores with other work, had cuts of up to 30 s. One fault stalled their writes for 10 to 18 s.

**The control.** Nobody had run such a load without the fault. `slow-disk:0` does nothing, and is judged as a fault is. These are single runs of untrained nodes on three cores, which were 95 to 100% busy under the load:

```sh
repro/checks/promise_check.py --seed 11105 --nodes 5 --heap 768m --load .05 --beside features,schema --faults FAULT@assembler
```

| fault | p99 of the age while healthy | oldest cut | writes stalled | well after | broken |
| --- | ---: | ---: | ---: | ---: | --- |
| `slow-disk:0` | 8.4 s | 9.2 s | 3.1 s | 61 s | P4, and P6 in 3 checks |
| `pause` | 6.6 s | 8.3 s | 4.4 s | 55 s | P4, P6 in 32 checks, and Q9 by seven refusals before the pause |

No answer was wrong, and no write was lost. Seed 10118 was run at half its size, nine nodes on three cores, with no fault. It was still not well after over two minutes of load, when we ended it unjudged.

So these loads are beyond those cores with no fault too. That does not cover the stalls of 10 to 18 s, which did not recur. The original two runs were not repeated on their own cores.

**Cause.** By these runs, a lack of CPU. A cut needs several messages in turn to and from every leader, and each waits for its node's next turn on a core.

**Tried.** We had guessed that pauses widen brackets, which leaders then refuse. In simulation five nodes each paused for 200 ms and ran for 100, on average, in six stories of a minute:

| change | median age, ms | p99 |
| --- | ---: | ---: |
| none | 1,599 | 3,954 |
| ask a leader again when its bracket has narrowed | 1,689 | 3,903 |
| a hold that shrinks slowly | 1,611 | 4,060 |
| a hold that grows before any refusal | 1,563 | 3,980 |
| both of those holds | 1,556 | 3,540 |
| no refusal of a wide bracket at all, which would tear cuts | 1,597 | 3,643 |

The last row shows that the guess was wrong, and nothing was kept. What is left is to make cold nodes use less CPU.

Later [elections were given more time among slow voters](761-no-leader-among-slow-voters.md). That was not shown to help here.

**Test.** The command above, on three cores.
