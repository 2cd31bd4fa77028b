# Two guests of one host vouched for each other's clocks (440)

Found by a model's independent test, with `neighbours_stop_together.py`.

**How it showed.** A host suspended two of five nodes for 8 s, with all their clocks. The other three ran on, 30 ms away. On waking, the two hid 7.9 s of their cuts' age. The rows were right.

**The cause.** [`SecondClock`](../second-clock.md) took the word of the quickest peer, which is the likeliest to share the host.

**The fix.** Where three other nodes are up, two must have answered. It first took five voters, which left the bug among four nodes. If no second one does within 400 ms, it is out of reach, and one will do.

| who vouches | why not |
| --- | --- |
| most of the metadata's voters | Each query of a thousand nodes would probe the same five |
| a peer of another zone | Most clusters name no zones |
| every node | Any silent one would hold up every query |

**What is left** is three such guests, or two among three nodes. Each further voucher would cost a probe more, and no number is enough for every suspension: the nodes that stood still see just what they would if the others were slow. Only a new cut proves freshness with no clock, and `latest` waits for one.

**The cost.** A second probe, for a query that gets replies from fewer than two nodes. Where a node has only one near peer, such a query waits for a distant one.

**The test.** `SecondClockTest.amongFourNodesANeighbour…` failed before.

## Why the rest stays

**Tried: both peers vouch among three nodes.** In `SecondClockTest`'s simulation, with one peer near and the other 3 ms away, three checks each:

| the farther peer | a check waits today, ms | with both | a stop of 12 s of the other two is found |
| --- | --- | --- | --- |
| is well | 0.5 to 0.9 | 3.6 to 4.2 | with both, and not today |
| is 200 ms slow | 0.5 to 0.9 | 201 | not run |
| is paused | 0.5 to 0.9 | 460, with 27 probes each | |
| is 1 s slow | 0.5 to 0.9 | 460 | by neither |

So one bad node would hold up every query of the others, and the bug would stay wherever that node is late. Remembering its silence would spare the waits for a paused one, and not for a slow one. It was undone.

**No choice of vouchers ends it.** Take any run in which node A answers from a cut that it already had, and let V be the nodes from which it has heard since the query came, directly or through others.
Change the run: just before the query, A and V are suspended with their clocks for a minute, and every message to them from another node takes until the answer has gone. A and V see the same in both runs, so A gives the same `age_ms`.
It is too low if a write was acknowledged between the cut and the suspension. That holds even if V is the whole cluster, and a larger V only needs a larger suspension.

The one way out is to answer from no cut that is older than the query. That is `freshness = latest`. As the default it would make every query wait for a round of cuts, and fail when cuts stop.
The same change of the run fools any lease, unless V meets every majority of the metadata's voters.

A model's independent check found the argument sound, and narrower than an impossibility. While some node's clock runs, "every node vouches, or else wait for a new cut" would do, at the cost of `latest` beside any fault and of a probe to every node. So it is a price, and stays a known issue.
