# Nodes that were suspended together used lapsed leases (706)

Found by a model's independent record of clients beside faults, with `two_suspended_nodes_lose_writes.py`. It is the rest of [440](440-neighbours-stop-together.md).

**How it showed.** A host suspended two of five nodes, with their clocks. The others moved an alias and gave up the two nodes' only replicas. On waking, the two acknowledged 8 of 8 writes that were lost, and wrote and read through the alias's former index.

**The cause.** A leader took the word of one peer for its clock, which was its neighbour. Other checks asked two, and made do with one after 400 ms.

**The fix.** Only a majority of the metadata's voters can act on a lease that has lapsed, and its clocks ran meanwhile. So `VoterClocks` asks for answers from enough voters to meet every majority: two of three, or three of five, counting the node itself.
One failed node therefore holds up nothing. Replies to other calls count, so among five nodes a write's own followers mostly do.

| what a lease decides | up to 16 nodes | above |
| --- | --- | --- |
| logins, and writes and reads of documents through an alias | voters | voters |
| a query | voters | voters if the cluster has an alias or a view, or else two peers |
| a leader's reply | voters | its quorum, or one peer |

Above 16 nodes, every leader would probe the same five voters for each batch of writes: up to 500 times a second, by the code.

**A conflict.** Promise 8 has writes go on for 60 s without the metadata. A woken node cannot tell voters that are dead from voters that it cannot reach, so it cannot wait for ever. It waits 3 s, once, and then not again until they have answered.
Refusing instead would stop every write whenever the metadata lacks a majority.

**A wrong step.** At first any time that was found during a check made its query begin again. Beside a peer whose clock runs fast, a long query would never have ended. A loss is now dated from when the voters last vouched, as it was for two peers.

**A regression** was found by a model's independent test (865). A leader 2.8 s from two voters of three waited so long for every batch, which stalled writes through sound nodes. Voters that take over a second are now waited for once, as silent ones are.

**Tests.** `SecondClockTest.aLeaseDecidesNothingOnTheWordOfGuestsOfOneHost`, with the others up to 2.5 s away, and the three cases after it.

**The cost.** Where most voters are up to a second away, writes and queries wait a round trip to them, beside their own work. When most voters fall silent, each node's requests stall once for 3 s, where it was at most 1 s. Nothing was timed.

**Left.** A lapsed lease is still used if the woken nodes reach too few voters for 3 s, or only voters that have restarted meanwhile, or had found the voters slow before they were suspended. Above 16 nodes, so is a leader's whose voucher woke with it.
