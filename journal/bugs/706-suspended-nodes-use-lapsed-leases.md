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

## The rest

That fix let everything go on once the voters had been silent for 3 s, or slow, and then took one peer's word. But promise 8 covers only documents, and the logins that they need.

| what a lease decides | if too few voters answer |
| --- | --- |
| an alias, or a query | It is refused after 4 s. A lease that was asked for after the request came will do instead, since a node may reach the metadata only through relays |
| a login, or the reply of an only replica | Every peer must answer, but for those that are dead, over 5 s away, or silent for 3 s. A silent one still gets 0.2 s each time, since it may be back |
| the reply of a leader with followers | The same, but peers over a second away are passed over, or 865 would return |

- **Dead voters.** A learner must still answer just after its group's voters are killed, which `ReplicasTest` showed. So where there is no alias or view, a query goes on if every other node has vouched or refuses connections.
- **Above 16 nodes** leaders now ask the voters too, in shared rounds that are 0.25 ms apart for each node. So the voters get at most 4,000 rounds a second. Only voters count as peers in reach there.
- **A voter whose clock has begun again** knows nothing of a stop. It counts once the others have vouched for a time after it was first heard, or for a later lease.
- **Waits no longer add up.** Every node probes the peers that it has not heard twice a second, so a request's sender and its leader find them silent at about the same time. Above 16 nodes it begins once it has needed the voters: at first all did, and 200 simulated nodes took 104 s to form a cluster (`CrowdTest`).
- **Ages no longer gain an hour when all peers restart.** A clock is named by the machine's boot, and no longer by the process. If all those machines reboot, a named cut's age is `null`.
- A reply to a call that was out while a loss was found used to be dropped. Beside one peer with a fast clock, no distant voter would then ever have counted. Such a reply now counts, and only errs high.

**Tests.** The cases of `SecondClockTest` from `withTooFewVoters…` on, and `two_suspended_nodes_lose_writes.py 4500`.

**The cost.** A node that reaches too few voters refuses SQL and aliases at once, where it served them for 10 s. Its documents take 0.2 s longer while those voters are silent and not dead.
Among 48 nodes a write's reply may wait 12 ms for its round. That was not run on real machines.

## Why the rest cannot go

Let a node N hold a write lease, and get a write at time 0. Promise 8 makes it acknowledge the write by some time T, even if it hears no voter. Let W be the nodes that it has heard by then.
Change the run: just before time 0, N and W are suspended with their clocks for two minutes, `accept-data-loss` gives N up, and every message from another node then takes longer than T. N sees the same, and acknowledges the write.
So any T leaves such a run, and the narrowest rule is that W be every node that answers within T. The run then needs every clock in N's reach to stop, which the fault model excepts.
T is 3 s, since promise 6 gives writes 5 s to resume. `SecondClockTest.expectedToFail…` and the script's `loss 4500` show it.

Two cases are wider than that proof. Above 100 nodes a leader still goes by its quorum or one peer, since 1,000 small nodes cannot all probe five voters. And a leader with followers does not wait for peers that were over a second away before the stop.
