# Witnesses: noticing a group that has gone back

**The problem.** A volume that is rolled back in place looks like a crash. Only the cuts' ledger could show that writes were gone, and it advances only when a cut covers a whole index.
So an only replica, or two voters beside a lagging third, lost about half a second of writes with green health. If any shard of the index had no leader, they lost all writes since then ([bug 128](bugs/128-two-processes-at-one-address.md)).

That entry said that no fix exists, since telling another node of each write would be a second replica. That was wrong. To notice the loss takes only the write's place in the log, and its sender gets a reply anyway.

## The design

1. Each reply of a leader names the last entry that it has applied: the index's epoch, the term, when that term began, and the place. The sender's `Witness` notes it before the client hears anything. Reads count too.
2. An only voter first has a peer note the entry on its disk (`PeerWitnesses`). After a crash it opens only once [every node that may be that peer](bugs/410-the-only-witness-is-silent.md) has been heard.
3. Twice a second the metadata's leader holds a *hearing* down the tree, and logs what is new (`TestimonyCollector`). That needs no cut.
4. A replica that opens, or has lived through a recovery election, asks for a hearing of its own. It serves neither documents nor cuts until it has every entry (`Clearance`).
5. Each stored entry is also shown to its group's leader, until one has it. So a witness that was away still stops the index.
6. A witness keeps its entries, in memory and in the file `witnessed`, and tells them again to each new leader of the metadata.

## Why a red is never false

An entry is named only after it was committed. A replica accuses its group only if it lacks one, leads with all earlier terms applied, and is *then* confirmed by a quorum.

| what legitimately drops entries | why it accuses nobody |
| --- | --- |
| `accept-data-loss`, with or without a salvage | It begins a new epoch. An entry has the epoch in which its request came, so one that straddles the command is void |
| a restore, or a group that starts empty | The group's id is new |
| a lineage that has forgotten the term | An entry that it does not reach proves nothing. The cuts' own floor covers that case |
| a deposed leader, or a follower that lags | No quorum confirms it. It serves nothing until it has caught up |
| an old disk from a voter's time alone | It confirms itself. The metadata's leader drops a verdict whose voters are not the group's |
| a rolling upgrade | No hearing is held [while an earlier build runs](before-the-upgrade-is-finished.md) |

After `accept-metadata-loss` has forgotten an `accept-data-loss`, the index can turn red for the old loss again, as it could by the ledger.

## Options

| option | why not |
| --- | --- |
| Carry entries in the replies to cuts' beats, and keep them in the `Ledger` | The first plan. The ledger is posted whole with each cut, and keeps the higher place, which hides a late witness's entry behind new writes. An entry that arrives during a round may also be later than its instant, and would accuse a leader that has handed over |
| Keep them in the cluster's state | Every node would store a new state each second, most of all in an outage |
| Each witness sends to the metadata's leader | A thousand senders of a thousand groups make a million entries a second there. Relays merge them |
| Forget an entry once a cut covers its index | It saves the log two entries a second, but rests on clocks: a cut from the old disk covers the index too |
| Take the epoch from the term | Each forced change adds a million to the term, so a term can run ahead of its epoch |
| Sync the entry at the sender before the client is answered | Several voters have it on two disks already. An only voter's peer does sync it |
| Refuse writes that no peer can witness | Promise 8 has a shard go on for 60 s without anyone |
| Wait for a silent witness without end | Any paused node would then keep every restarted replica closed. Only an only replica that crashed does wait |

## What went wrong

- **A false red, in `FormingTest`.** A sole seed started on a disk from its time alone, and judged by its own state, which was as old, that its voters were the group's. The check moved to the metadata's leader.
- **Witnesses first forgot what the metadata had stored** (bug 367, found by an independent test). In a cluster of three or four, two old disks are mostly the metadata's too, so 13 writes went with green health. Old disks also use a term's number again, so each leadership has a random id.
- **A witness that was cut off had its entries only in memory** (bug 368, likewise), for up to a minute. A clean stop lost them, and 20 writes with them.

## The tests

`WitnessSimulationTest` runs the real witnesses, hearings and clearances around a modelled log, with no cuts. It has six stories and six planted bugs. `WitnessedLossTest` has real nodes and old disks, and `repro/run_all 128` real volumes.

## The cost

- An only voter's writes wait for a round trip and a peer's sync. A peer that falls silent costs 10 ms once, and a node that reaches nobody waits at most a second, once.
- Two rounds of the tree a second, and under writes two more entries in the metadata's log, and one small synced file on each node. Among many small nodes hearings are four times rarer.
- A replica that opens waits up to 2 s for a node that is silent and still listed as up.

## What is left, and why

**Every acknowledged write is known to two disks, if its node reaches another.** Those are two voters, or an only voter and its peer. Whatever number of disks a system writes to, as many old ones undo it, so the line is where promise 5 has it.
The sender is a third witness at no cost, and so promises nothing.

**A node that reaches no other** acknowledges writes to its only replicas, and is then rolled back. No system that keeps promise 8 can notice that. Take two runs, in which the node is cut off at time *t*, and its disk is copied then.

1. It crashes at once, and later starts on that disk.
2. It takes a write, as promise 8 demands for 60 s. Then it crashes, and later starts on the copy.

Nothing that it sent after *t* arrived, so every other node, and its own disk, is the same in both. Whatever it does in one, it does in the other. To refuse in both would be safe, but every crash is run 1 with *t* as its moment.
So no only replica could ever open after a crash without an operator, who knows no more than whether they have put back a disk. The manual asks for just that word: run `accept-data-loss` after putting one back.

A peer that is heard at all is waited for up to 5 s, so a distant one or a slow disk now slows the only replica's writes (`PeerWitnessesTest`). Beyond that it counts as out of reach. A write cannot wait for it without end, by the same promise.
