# Two guests of one host vouched for each other's clocks (440)

Found by a model's independent test, with `neighbours_stop_together.py`.

**How it showed.** A host suspended two of five nodes for 8 s, with all their clocks. The other three ran on, 30 ms away. On waking, the two hid 7.9 s of their cuts' age. The rows were right.

**The cause.** [`SecondClock`](../second-clock.md) took the word of the quickest peer, which is the likeliest to share the host.

**The fix.** Where the metadata has five voters, and so outlasts two failures, two peers must have answered. If no second one does within 400 ms, it is out of reach, and one will do.

| who vouches | why not |
| --- | --- |
| most of the metadata's voters | Each query of a thousand nodes would probe the same five |
| a peer of another zone | Most clusters name no zones |
| every node | Any silent one would hold up every query |

No number is enough for any suspension: the nodes that stood still see just what they would if the others were slow. Only a new cut proves freshness with no clock, and `latest` waits for one.

**The cost.** A second probe, for a query that gets replies from fewer than two nodes. Among five voters of which only two are near each other, such a query waits for a distant one.

**The test.** `SecondClockTest.amongFiveVotersANeighbour…` failed before.
