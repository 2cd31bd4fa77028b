# A rehearsal on 256 one-core machines

## The question

It was written down before the machines were borrowed. [The simulation](thousand-simulated.md) says that 1,000 one-core machines carry the full load, and 255 a quarter of it.
It lacks discovery, the compiler, rebuilds, the join index and the real cost of our code, and its prices are of an older build. One machine of 32 cores cannot show those for hundreds of nodes, nor the tunnel that takes most of a call's cost.

1. Do 256 real machines form a cluster, open 552 groups, and bear the faults at a quarter of the load, as simulated?
2. Does a cold node carry the load that it would have among 1,000, in each role? That needs only a fifth of the orders, two groups to a set, under all the joins and a fifth of the writes.
3. Beyond 256 machines, this network opens a path only when it is used, and closes it after half a minute. Do the timeouts bear that? 256 servers and a client are the fewest that show it.

## The runs

They took 81 core-hours, on b6c57f5b. Each figure is of one run, and these are [the raw lines](../results/256-nodes.txt). All 199,923 answers were checked and right, and so were each index's totals. No query failed beside a fault. Two were refused in the first run's first half minute.

The first run showed the join index at work on tiny shards. So for the second question the servers were divided into two clusters of 128, one without that index. Each had a twelfth of the orders, which is too few groups for relays.

| joins' p99, ms | 256, a quarter of the load | simulated | 128 | 128, no join index |
| --- | ---: | ---: | ---: | ---: |
| seconds of load before it | 80 | | 250 | 250 |
| healthy | 559 | 139 | 108 | 82 |
| a node killed | 417 | | 137 | 84 |
| one paused | 395 | | 160 | 92 |
| the assembler killed | 320 | | 159 | 96 |
| ten killed in a zone, or four | **1,208** | | 138 | 107 |
| all return | 400 | 393 | 131 | 112 |
| median and busiest machine, healthy | 58%, 79% | 33%, 47% | 32%, 53% | 31%, 43% |
| cut age p99, healthy | 1,395 | 945 | 810 | 822 |

1. **They form and bear the faults, but miss the aims of 200 and 400 ms.** They had joined after 34 s, were green after 52, and loaded after 75. The return, which had cost 5.4 s, is mended.
2. **A data node and a coordinator do carry their load,** at 37% and 28%. A relay's full load was not staged.
3. **Yes.** A new path took about 30 ms, as the simulation has it.

## The bottlenecks

**The compiler.** The first run was timed too early. In its third minute the compilers still took 12% of each core, a third of the process's time, and p50 fell from 251 ms to 113 as it went. The 128 reached their level after four minutes. So the warm-up for 1,000 is now 330 s.

**The join index on tiny shards.** A worker with 8,333 orders in a shard asked all 64 sets of suppliers to spell 60,000 numbers, and went on doing so. Each data node answered about 1,000 such calls in 200 s, and had 430 more files open, which we take for connections.
Among 128 it cost a third more at p99. Many workers that each hold fewer rows than a small origin now join by keys. The last column stands for that, though with the index off altogether, and on other machines and data.

**Three indices on every node.** 219 data nodes cannot keep them apart, so each answered 41 scans and 13 relayed ones a second, where the simulation had 32 and 10 over all its nodes. We take the zone's 1.2 s for twins that were already 60 to 80% busy, and had elections to hold.
No profile shows that. With 936 data nodes no set has two indices.

**The seeds, while the cluster forms.** Founding took 22 s among 256, and 13 among 128. The metadata's leader had no idle time for 35 s, a third of which went to the compiler. While the groups started it listed three nodes as down for a moment, and itself.
By the code, each waiting node greets every seed one to five times a second, which among 1,000 is more than one core can answer, and a founding needs every seed's answer within a second.
Now a seed says how many newcomers have greeted it, and they take turns, 100 a second in all (`GreetingTurnsTest`). `head_start` also lets the seeds start first. **Neither has run on many machines.**

**The check** wrote its samples only at its end, minutes after the servers could go. It now writes them first.

## For the simulation

Its counts of calls were within a fifth of the real ones, but for checks of leadership and the join index. Its prices are too high for warm nodes and too low for cold ones, so they were left as they are.
A warm data node with 104 scans, 12 writes and 30 other calls a second was 37% busy, and the simulation has 47% for about as many with relaying. A voter takes 12%, and the metadata's leader 24 to 36% with 240 polls a second. Among 1,000 it gets twice as many.

## Still unknown for 1,000

Three levels of relays at the full rate, from cold. The metadata's leader while 552 groups start among four times the nodes. A pause still holds bulks for up to 3.2 s, and a kill for 1.3, since small nodes look for a new leader only every 400 ms.
A killed node took 18 s to rejoin. With more than 22 s between faults, the first victim's replicas would be rebuilt before it returns.

## The runs on one-core machines, side by side

Virtual AMD EPYC machines with one core, to which a connection takes 2 to 4 ms. One run each, of `standard`, when warm unless the row says otherwise. The first three are [of 2b570f3](../results/thousand-nodes.txt), and the rest [of b6c57f5b](../results/256-nodes.txt). The journal has [the story](256-nodes.md).

| machines | groups; replicas | joins a second | writes a second | p99, ms | busiest machine |
| --- | --- | --- | --- | --- | --- |
| 16 | 5, 1, 1; three | 300 | 2,000 | 143 | 89%, at 410 joins a second |
| 64 | 5, 1, 1; twelve | 1,125 | 2,000 | 130 | not recorded |
| 64 | 14, 2, 1; three | 300 | 20,000 | 140, and 142 around a kill | 62% |
| 128, each loaded as among 1,000 | 40, 8, 1; three | 300 | 1,700 | 108, and 131 to 160 under faults | 53% |
| 256, in their second and third minutes | 480, 64, 8; three | 75 | 5,000 | 559, and 320 to 1,208 under faults | 79% |

The aim on 64 was 100 ms. Given the full load at once from cold, they refuse joins for 20 s, then keep up, and take over two minutes to reach that p99. 256 do not carry the full load with a group for each shard.
1,000 have only been [simulated](thousand-simulated.md), for half a minute at the full load: p99 was under 190 ms, and at most 333 under faults, with the median machine 47% busy and the busiest 70%. A join of 2,000,000 keys takes 304 ms on 64, of which the busiest sends 9 MB.
