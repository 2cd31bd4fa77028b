# Deleting an index

## The problem

A deletion was one entry in the metadata log, acknowledged once every *responsive* node had it. Writes and queries go on without the
metadata, by design, so a node that had not heard carried on as before. Two scripts showed it on c8af770:

- Two of six nodes, holding two of a shard's three copies, were cut off. The others deleted the index and made it again. The two answered
  `GET` and acknowledged writes for as long as we watched, 40 s, and those writes were gone after the partition healed.
- One of three nodes was cut off. It served the deleted rows for 25 s after the new index had its first write, until its cut passed `max_staleness`.
  The README had said "a few seconds".

These need different cures. A write may not wait for the metadata (promise 8), so the *deletion* has to wait for the groups. A query needs no
quorum at all, so no group can stop it, and only time can.

## Fencing the groups

A deletion now has two entries in the metadata log. The first moves the index to a list of [deletions](../metadata/src/main/java/io/cutline/metadata/Deletion.java), which keeps
its name taken. The metadata's leader logs the second when it is safe. All that the leader knows about a deletion comes with the nodes' polls, so
a new leader learns it again within one poll, and the node that was asked may die.

| way to fence a group | for | against |
| --- | --- | --- |
| a lease on the metadata for writes too | one mechanism for both cases | breaks promise 8: the last node would stop taking writes |
| an entry in the group's own log | the usual way | needs a leader, so a group that is red because its copies doubt their disks can't be fenced, nor one of two copies with a node dead; adds a flag to every checkpoint and a test to every write |
| **count the copies that have closed** | no leader needed, and the write path is untouched | must be right for every set of voters that a move can pass through |

Only the last was built. It rests on two things that were already so. A node closes its copies of an index when it hears of the deletion,
and after a restart it opens no data copy until a quorum has confirmed its metadata. So closing is as durable as a log entry, also on a disk
that is rolled back. And every write, `GET` and `_count` needs a quorum. A group is fenced once its hosts that have not reported are fewer than a quorum of
the smaller of its old and its new voters. A move adds voters before it removes any, so no set in between is smaller.

While a deletion is pending, every request that names the index gets 503, and not 404. A 404 on one side followed by an acknowledged write on the other
would be the old defect again. Those writes do still go when the deletion finishes. But they were made before it took effect, and nobody was told otherwise.

## The lease

We first looked for a bound that existed. `max_staleness` is the client's to set, up to 10 minutes. A `REPEATABLE READ` transaction
holds its cut for 10 minutes whatever that says, and `_mapping` uses no cut. A node is listed as down after 3 s of silence, but it does not know that itself.
So there is a new [lease](../cluster/src/main/java/io/cutline/cluster/meta/Lease.java), which comes with the answer to the poll that each node already makes.

- The node counts it from when it *sent* the poll, by its monotonic clock, so a pause or a slow answer only shortens it.
- The leader [cuts it short](../cluster/src/main/java/io/cutline/cluster/meta/Grants.java) by the time since a quorum last confirmed it, which it asks twice a second. So a deposed leader's leases
  end within 10 s of its successor's election. Confirming each poll would have cost a round of messages for each of 500 polls a second.
  Since [253](bugs/253-suspended-leader-grants-leases.md), polls wait for a shared confirmation instead.
- A deletion finishes when each node has reported it, or last polled 10.5 s ago, or the deletion itself is that old. A new leader assumes that
  all nodes polled as its term began.
- A statement checks the lease after it has its cut. While the lease holds, that is one reading of the clock. Otherwise it waits 4 s for a renewal.

**The length is a trade.** It is how long a deletion waits for a node that has just died, and also how long queries outlive the metadata's majority. A
node cannot tell a dead majority from one that is deleting its index, so nothing gives both. With 30 s, the default `max_staleness`, no query
would have lost anything by default, but a `DELETE` would outlast most clients' timeouts. With 5 s, a failover that promise 6 allows could fail queries. We took
10 s by that reasoning, and ran no other length. **The price:** without a metadata majority, queries now fail after about 10 s, where they went on for `max_staleness`.

One run on three local processes, on a busy machine:

| `DELETE` | answer |
| --- | --- |
| all nodes well, three times | 200 in 0.8 to 0.9 s |
| one node paused just before | 200 in 10.1 s |
| the metadata's leader killed just before | 200 in 12.1 s |
| one node dead for longer than a lease | 200 in 0.8 s |
| two of a group's three copies cut off (six processes) | 503 after 20 s, naming the two; it finished by itself when they returned |

## The way out

A group whose quorum is gone for good can never report. Forgetting its nodes counts as their report. But `forget-node` is refused while a node holds any
other copy, and in a cluster of three those have nowhere to go. So `accept-data-loss` on the index ends the wait too. Both are the operator's word
that the nodes are gone. If they are only cut off, they go on taking writes until they are back.

## What went wrong on the way

- **Clients clung to a deposed leader.** In 28 of the simulation's first 100 seeds, all nodes ended up polling a leader that did not know of its successor and
  granted nothing. Ratis would have stepped down, which the model does not, but nothing should rest on that. A node that is granted less than half a lease now tries the other voters.
- **A broken link would have cost a sound node its lease,** against promise 6. We built a renewal that went through another voter, and deleted it again
  when the transport gained [detours](slow-nodes.md). Polls don't ping their leader, so a node whose lease runs low asks for the voters' links to be watched.
- **A woken node took 12.6 s to say "no such index".** Its query was waiting for a cut of the deleted index. Such a wait now ends with the news.

## How it is tested

`DeletedIndexTest` has both stories on real processes, and both fail on c8af770. `DeletionTest` kills the caller and the metadata's leader in mid-deletion, and takes both ways out.
`LeaseSimulationTest` runs the real clients and leaders through pauses, partitions, elections and drifting clocks. We broke the code to see that it notices:

| broken | seeds that failed |
| --- | --- |
| no wait for leases | 98 of 100 |
| a new leader assumes that there are no leases | 90 of 100 |
| leases are not cut short by the last confirmation | 56 of 100 |
| no wait for the groups | 9 of 100 |
| a lease counts from the answer | 5 of 100 |
| links are not watched when a lease runs low | 20 of 20 |
| no allowance for drift | **none** |

The fault check then ran on 1df6b6d, at a light load of 5 joins and 300 writes a second, and found no violation. Seed 94 had `recreate-cut-off`, `recreate-paused`,
`last-node`, `pause`, `assembler-link` and `slow` on three nodes, beside transactions and schema changes. Seed 95 had `recreate-split` on five, with timing not judged.

## What it does not cover

- A clock that stands still while its node does, as in some suspended virtual machines, stretches the lease. A stopped process's clock runs on.
- A statement that began before the deletion was acknowledged may still finish, and its cursor may still be read.
- Health, `_cat` and `cutline.cuts` need no lease, as they are wanted most when a node is out of touch. There they can list a deleted index.
