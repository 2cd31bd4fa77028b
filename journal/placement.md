# Placing, moving and rebuilding copies

## The problem

Copies must be spread evenly, follow nodes that come and go, and be rebuilt when a disk is lost or damaged. Any node may
crash at any step. Two mistakes lose acknowledged writes without a sound: deleting a copy that Raft still counts, and
opening an empty copy that then leads.

## Three parts, none with a memory

1. `Planner` is a pure function from the state to a few changes of **target**. The metadata's leader runs it.
2. Each node's `Keeper` opens a copy wherever the state names the node, and deletes it wherever it does not.
3. Each group's own leader, as `Steward`, changes Raft's voters to the target and then commits `members = target`.

Every change to a group is a compare-and-set on that group's record. Nobody keeps a list of moves in progress, so there
is nothing to resume after a crash. We first meant the metadata's leader to drive each move. It would have had to find
each group's leader and follow its progress, both of which that leader already knows.

## The first layout: a ring

Giving each group the three least loaded nodes is the obvious rule. On six nodes it yields two sets of three that never
mix. We counted, for as many groups as nodes:

| nodes | layout | nodes that can take over a dead node's reads | pairs of nodes whose loss stops a group |
| --- | --- | --- | --- |
| 6 | least loaded first | 2 | 6 of 15 |
| 6 | ring of neighbours | 4 | 12 of 15 |
| 12 | least loaded first | 2 | 12 of 66 |
| 12 | ring of neighbours | 4 | 24 of 66 |

We promise a low p99 while *one* node dies, and nothing about two, so we took the ring: a dead node's work falls on four
nodes instead of two. This is a count, and we have not measured the latency.

Later moves are made only if they lower the sum of squares of an index's copies per node, or keep it and lower the
overall one. That is why planning ends. `PlannerTest` runs random histories of nodes joining, dying and draining; in
5,000 of them every one came to rest with no node two copies ahead of another, per index or overall. Leaders are only
locally even: no leader has two groups more than one of its followers. Balance counts groups and ignores their bytes.

Since then the ring has become the same for all indices, and has learned of zones: see [control-plane.md](control-plane.md#placement).
Later still it was cut into [sets of three](replica-sets.md).

## When a copy may start empty

A copy of a group that has ever had a leader starts empty only if a peer leads, or [at least half the voters report intact copies](bugs/08a-two-lost-disks.md). That one rule covers
a wiped disk, a damaged copy and a new node, for data and metadata alike. An only copy that is lost or damaged leaves
its index red, with the reason in the health's `problems`, until its files come back or an operator accepts the loss.
With the rule taken out, `RecoveryTest` finds a damaged only copy replaced by an empty one, and no problem reported.
Damaged files are moved to `damaged/`, and deleted when the new copy has become a trusted voter.

## What went wrong

**A move that was called off went on.** We killed a new node half a second after it joined. The planner set the targets
back. For two groups the call to keep the old voters returned at once, as it changed nothing, and they settled. But
their earlier calls were still inside Ratis, waiting for the dead node. It came back ten seconds later, and the log
showed "Reconfiguration is already in progress" for groups that the metadata had held to be at rest. Such a call adds a
voter that may have deleted its copy, and then removes a good one. No write was lost in that run. We had guessed that a
newer change replaces an older one, and it does not. A steward now does nothing until its last change has ended. The
nodes of an abandoned target keep their copies until then (`GroupInfo.abandoned`). A leader that is to leave hands over
and lets its heir remove it, so no change is carried to a node that has not checked it against fresh metadata.

**An override could be undone by a returning node.** After "accept data loss" the nodes that were away still hold the
dropped writes. They usually delete them on return, but not if the planner has already given them the group again, or
if an old disk is restored. We found this by reading, and the first test of it passed with the guard removed, since the
deletion won the race. The test now restores the old disk. A group records its last rescue and who survived it, and any
other copy from before then is set aside.

## On real processes

Two clients wrote throughout and retried until acknowledged. Single runs on a shared machine at a load average near 60,
so the times are upper bounds. Times include starting the JVM. The index was small: at most 232,000 documents.

| six nodes, 480 shards | green after | slowest bulk |
| --- | --- | --- |
| kill the metadata's leader, restart it 4 s later | 17.6 s | 4.0 s |
| wipe a node | 6.0 s | 2.2 s |
| kill all, wipe the first seed | 20.9 s | 20.2 s |
| add a node (moves done after 15.6 s) | 10.8 s | 0.6 s |
| drain a node (empty after 4.6 s), then undrain it | 6.3 s | 0.6 s |
| a node stays away, limit 15 s (rebuilt after 18.0 s), then returns | 27.4 s | 1.8 s |

On four nodes we also killed one node, or all, in the middle of a drain; paused a node for 20 s; and made every file
write fail for 10 s, on one node and then on all, by setting the processes' file size limit to zero. The copies failed,
were reopened with back-off, and the cluster was green 1.7 s and 5.6 s after the limit was lifted. That stands in for a
full disk, which we have not tried. In both runs the index's count equalled the acknowledged writes, 166,000 and
232,400, and the copies' counts added up to three times that. A third run, after the fix to moves that are called off,
again killed nodes in the middle of moves. It ended right at 151,000, with no reconfiguration colliding with another.

## Known limits

- A copy that keeps failing on a node that is up is moved only if [the whole disk takes no write](bugs/50-admitted-limits.md). Otherwise drain the node.
- A leader of the metadata counts a node's time away [only from its own start](bugs/225-rebuilds-that-wait.md).

## Hand-overs at bad moments

The fault check killed a node while copies were moving to a new one, and a cut aged 5.3 s. The elections were over after 2.6 s, but leaders that were
to leave their groups went on handing over, one after another, and one attempt timed out. No instant had a leader for every group. Hand-overs that can wait now
do, until 5 s after a node is listed as down, and while any voter that is listed as up does not answer.

It also showed that a stopping node got its groups back. It had handed them over and was writing its last checkpoint, which under load took longer than the 5 s
after which a steady node is preferred again. A copy now reports that it is stopping. Only the check shows either case; neither has a test of its own.

## Room on the disks

The planner counted replicas, and knew nothing of bytes. At the real size a replica takes 1.7 GB and a node may have 2 free, so one lost node could have filled the disks of others.
Every ten seconds a node measures its free space and its replicas of over 16 MB, and its polls carry that. A replica goes only where the largest of its copies fits, beside those that are on their way or not yet reported.
Saved join indices count as room, since they are deleted when the disk fills. `RoomsTest` stages it on the planner. It has not been run on real full disks.

Keeping the sizes in the metadata would have made a log entry of each. Letting a node refuse a replica would have left the planner choosing that node again. A new index is still placed by counts alone.
