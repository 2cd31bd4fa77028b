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
