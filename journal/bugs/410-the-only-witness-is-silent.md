# An only replica that had gone back answered while its witness was silent (410)

The rest of [128](128-two-processes-at-one-address.md), which a model's independent check of the [witnesses](../witnesses.md) called a price and no proof.

**How it showed.** An only replica was rolled back in place. If its one witness was killed within half a second of the write, the index stayed green for good. If that witness was only paused or down, `GET` and `_count` answered without the write until it returned.

**The cause.** A witness noted an entry in memory, and wrote it to disk twice a second. And a replica that opened waited 2 s for a silent node, and not at all for one that was listed as down.

**The fix.**

1. An only voter acknowledges once a peer has synced the entry, whoever sent the write. Those entries go to a small file of their own, and share its writes (`KeptTestimony.keep`).
2. An only replica that did not stop cleanly stays closed until a hearing has had every node that may be that peer (`StartCheck`). Health is red, names them, and offers `accept-data-loss`, which keeps the disk's data.
3. A node that has long been down must not keep it closed. An only voter tells only nodes that it knows as up, and gives each hearing its newest entry with the version of its state. Once that is stored, the nodes that have been down since that version know nothing more (`WitnessRoll`).

| who is told, and who is heard | why not |
| --- | --- |
| most of the metadata's voters, both times | It would cost no availability. But every only voter of a thousand nodes would call the same five for each entry |
| two of three fixed neighbours, both times | A write that reaches only one of them must go on, by promise 8, and a hearing of the other two misses it |
| the metadata's log itself | The same load, and an election would need the present path as well |
| **any one peer, and then all** | Built |

**The cost.** A peer's sync in each entry of an only voter. And if such a node crashes while another falls silent, within about 3 s, its only replicas wait for that other. Promise 7 allows that, and promise 6 is for three replicas.

**Tests.** `SilentWitnessTest` has five real nodes: with the wait taken out, its first three cases failed. `KeptTestimonyTest.anOnlyVotersEntry…` fails if `keep` does not write.
