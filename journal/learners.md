# More replicas, as learners

## The problem

With three replicas each node of a set sees a third of all joins, however many nodes there are. On small data only more replicas give more joins. They used to be
voters, so each made writes wait for a larger quorum, and made a recovery election wait for one more node. Their number was also fixed when the index was made.

## Three ways to keep a replica that does not vote

All were weighed by reading. Only the last was built.

**Ratis's listeners** were the plan. Reading Ratis's leader changed it:

- A listener is part of the configuration. Each one added or removed is a joint configuration, which is the state in which
  [most of our worst findings](protocol-review.md#found-and-fixed-worst-first) lay. Only one change runs at a time, so filling a listener would hold up the repair of a voter.
- When a change has staged its newcomers, the leader marks as caught up only those that are voters. A listener stays unmarked for the rest of that term. The next change
  waits for every unmarked follower, and fails if one is silent. So a dead listener would block the replacement of a dead voter. We did not run this.

**A subscriber with no Raft log,** which applies committed entries from any voter, would save a sync for each entry, and spread the sending. But it needs a
second way to catch up, to install a snapshot and to prove that it is not stale, and it could become a voter only by being refilled.

**A new member that is never added.** The code already had a replica that takes entries without being in the configuration: a newcomer, while it is filled. A learner is
that, for good. It has the same log, the same snapshots and the same [gate](doubtful-disk.md). The leader runs the usual `Replicator` for it, which reports to a `LearnerFeed` and not
to Ratis. No quorum, term check or election can count a learner, since each of them reads the configuration. Promotion is an ordinary change of voters that has nothing to copy.
The price is two of Ratis's interfaces, implemented in the little that our replicator uses.

## The rules

- A learner is sent only committed entries, so its log is never better than the voters' logs together. Its replicator looks every 50 ms, and one message carries
  the entries and their commit.
- After each start it answers nothing until a leader has committed a marker and it has applied that, like any replica. That is promise 7.
- The metadata lists learners as it does voters, as members and a target. The planner sets the target, and the group's leader settles it once the new ones have caught up. Queries go only to members.
- When a voter is given up, a learner is promoted, and another learner is made in its own time.
- Lowering the number takes away the learners, and then one voter at a time.

## What it touched

**A deletion's fence** takes a group's smallest quorum from its members and its target. [The review](protocol-review.md#deletions-slow-nodes-late-fields-encodings-and-founding) noted that a target of one node
which is given up may leave a lone voter that the metadata knows nothing of. Lowering the number to 0 and raising it again would have done that. Now the step to one voter starts from
two, and the planner never gives it up. It has no reason to: if either node fails, the group has no quorum to go elsewhere with. `PlacementPlannerTest` checks this on every plan.

**An old disk from a time alone** leads without asking anybody, so it carries a mark. That was set once the metadata recorded a single member, a moment after the log said so. It did not matter while an index
without replicas could never gain any. Now a disk from that moment could return to a group of three, and answer with a fraction of the writes. The last voter therefore marks its folder
before it removes the other. This was found by reading what the simulation assumes, and its test builds that disk by hand.

**An empty voter** may start only beside a leader or enough intact voters, and a learner does not count as one. Otherwise three wiped voters would elect one of themselves, and overrule the learners
that have the data. The index stays red, and `accept-data-loss` goes on with the learners.

**Two lost disks** are beyond the promises. If they are empty, the group [waits for an operator](bugs/08a-two-lost-disks.md). If they are old it goes on, and a learner may then have applied entries that no voter has. It has applied past any
marker, so the gate would trust it. It now closes, and keeps its files, when a current leader's log contradicts a committed entry of its own. Until the first append it may still answer from them.

**A former voter** may have stood in a later term than the group has reached, and Ratis would refuse every leader before that term. A leader that a learner refuses resigns, as it would
for a voter. This is the one way in which a learner can cost the voters anything.

## How it was tested

The recovery simulation has learners in two new stories. In one the voters stay, and any disk may be emptied or put back so long as one voter keeps the committed log. At its end the
learners are stopped and all the voters restarted, and they must recover alone. In the other, learners come and go and are promoted, and voters that leave keep their files as learners. So a voter
may return with a learner's old disk, and a learner with a voter's. Two planted bugs, a learner that is counted for a commit and one that answers at once, are caught within four seeds. The real rules pass 5,000 seeds of each story.
The model stands in for Ratis and for `LearnerFeed`, which have their own stories in `LearnerTest` and `LearnersTest`.

With the checks for lost entries, for an intact voter, for a later term and for a disk from a time alone taken out, the story of each fails.

The planner's random histories found one mistake. A learner used to stay until a replacement was found, as a voter does, so a node could never be drained of an index that had a replica on every node.

## Do more replicas give more joins?

Five groups of orders and one for each small index, on one-core machines, beside 2,000 writes a second. [Single runs](../results/replica-sets.txt) of 25 s, with a sample of the answers checked.
The larger cluster ran a build some minutes newer, with a new projection and changes to admission, so not all of the gain need be the learners'.

| nodes | replicas | joins/s | p50, ms | p99, ms | bulk p99, ms |
| --- | --- | --- | --- | --- | --- |
| 16 | 3 | 300 | 16 | 87 | 144 |
| 16 | 3 | 450 | 20 | 167 | 154 |
| 16 | 3 | 600 | 41 | 749 | 217 |
| 64 | 12 | 900 | 20 | 117 | 159 |
| 64 | 12 | 1,350 | 19 | 103 | 147 |

Four times the replicas carried three times the 450 joins a second at a lower p99, and writes were no slower. We did not find the larger cluster's limit. Raising two small indices from 3 to 6 replicas under
load on 16 nodes was green after 9 s, and no query failed.
