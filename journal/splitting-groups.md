# Splitting a group

*Splitting was built in 2b570f3, and left out of the product: it can delete the last copy of a write. See [the merge](merging-the-engine.md).*

## The problem

An index is empty when its groups are chosen. So `auto` gave every index as many as the cluster could use, and on 64 one-core machines a join asked 21 sets of nodes about 60,000 suppliers.
[That layout could not carry the load](replica-sets.md#on-real-machines), and one chosen by hand could. An index that was made on three nodes could never use more than nine.

## What was built

1. The group's leader has the metadata record where it is to split. The planner then moves it only to repair it.
2. When every voter keeps up, they checkpoint, and the leader appends a **seal**. From that entry on the group takes no write and answers no read, but [cuts go on](#cuts-during-a-split). Each replica that applies it commits its shards.
3. When a majority have, the leader has the metadata put the children in the parent's place, by compare-and-set. The other replicas get one more second, unless they are silent.
4. On each node a child renames its shards' folders from the parent's into its own, and takes over the open shards. Its log begins after the seal, as if from a snapshot, so terms and indices go on rising.
5. The parent's folder is deleted once the children on that node have opened.

Nobody keeps a plan. Any leader that has applied the seal goes on with step 3, and any node that finds a sealed parent beside a child with no folder goes on with step 4. A replica that missed the seal starts its
children empty, and is filled like a wiped one.

The children are new Raft groups, whose voters are the members in the parent's record at step 3. What the parent's own log says of its voters does not matter, since its state can no longer change.
So a move that races with the seal needs no rule of its own.

## The choices

All of these were weighed by reading. Only the last of each was built.

**How a child gets its shards.** The first design made hard links and opened each shard again. But opening a shard reads all its files against their checksums, and drops its columns, its projection and its leases, so the pause would grow with the data.
Copying the parent's log to each child would save the commit in step 2, but the shards would still have to move, and it would mean cutting Ratis's files by hand. So a shard's folder can now be renamed while it is open (`MovableDirectory`).
What is left in the pause is one small commit for each shard, and starting the children's Ratis servers.

**Who may vote in a child.** A replica that starts is [recovering](doubtful-disk.md), so a new group needs all three voters for its first election. A node that died during a split would then stop writes until it came back.
Calling the split off would need an entry that undoes the seal, a timeout, and a parent that stays whole. The first design meant to trust a replica that had been admitted before the seal. There is a simpler fact. No node opens a child
before the metadata lists it, and a process acts only on metadata that was confirmed after it began. So if this process has the *parent* open, no earlier process on this node ever opened the child, and there is no vote or entry that it could have forgotten.
Such a child is trusted at once. One that is made from a parent's files after a restart is not: it is an old disk of the child.

**Writes whose outcome is unknown.** The caller could ask the sealed parent until it knows, but the parent is soon gone. So the children inherit its recent outcomes, and the caller sends each child its part under the same id. A part is never refused with
a 4xx, since another part may have been applied. The parent's log goes on past the seal with entries that do nothing, at indices that the children use too, so the caller lowers its `afterIndex` to the seal's.

**How many groups.** A new index could start with one. But under twelve nodes a group for each node costs little, all our measurements there were made with it, and so it stays. In a larger cluster an index starts with about one group for 100 shards, and what
[`auto` used to give](replica-sets.md#what-was-built) is now the most that it grows to. A group splits at 200,000 documents, which is what suited a one-core node, or at 200,000 writes within a minute. Groups never merge, so a shorter burst does not count. One that does
counts at its full rate, so that a bulk load needs one or two steps of up to eight children. On 64 one-core nodes the benchmark's indices should start at 6, 1 and 1 groups and end at 21, 1 and 1.

**Moving whole groups.** The planner moved one replica at a time to the lightest node, which would scatter the children over triples that overlap. Now, while some set of three has two groups of an index more than another set, a whole group moves.

## Cuts during a split

At first nobody vouched for a group's shards from its seal until its children had leaders. That broke promise 4 wherever groups kept splitting (seeds 617 and 714), and added to a failover of the metadata until promise 6 broke too (613 and 713).

**Where the time went.** With eight groups splitting at once on four busy cores, the commits after a seal took 0.15 to 0.3 s, moving the files and starting Ratis 0.1 to 0.4 s, and the election 0.2 to 0.4 s. The seals were 0.3 s apart, and a cut needs every group, so the
gap was the union of them all. The next cut came 0.3 s after the last election, since a leader vouched only for instants after it had first been asked. We had meant to shorten the steps. But the slow commit already came before the seal, no step stood out, and each grows
with the load: at full load the commits alone took up to 2 s. So cuts no longer wait for any of them.

**The rule.** A cut needs `revealed(t) <= number <= committed(t)`. Let *s* be the numbers at the seal. A replica that had applied the parent's last write before its clock read `early` knows that *s* was committed by *t*. It remains to show that nothing
later than *s* was revealed by *t*. The parent applies nothing after the seal, so only a child's leader could reveal more, and a read that reveals *s* itself does no harm. `SplitTimelines` seeks one of two proofs, after its clock has passed `late`.

1. *The group is the parent.* It reads the metadata through its leader, which confirms with a quorum. If the parent is still listed, no child existed at *t*. The node's own copy of the metadata will not do, and nor will the parent's term check, since
   the children are other Raft groups and may have other voters.
2. *The group is a child.* A child's log begins in the seal's term, so any leader of it has a later term, and had the votes of a majority of its first voters, which the metadata records. The ordinary term check asks those voters. If a majority are
   still in the seal's term, the child had no leader at *t*. A replica that is recovering does not answer, as it may have forgotten a vote. A node that is still opening the child does answer, if the child is to be the first on that node, by the fact
   [above](#the-choices). It stops answering so before the replica may vote or take an entry.

Neither proof is tried after an accepted loss, when a group can go on without a majority. Every replica may answer, so the parent needs no leader for this.

**A new leader vouches for instants before its election.** Otherwise the rounds under way would be lost at each child's election. Once a leader is ready it has applied every entry that an earlier leader can have revealed. If it noted the last of them before
`early`, then that entry was committed by *t*, earlier leaders revealed nothing beyond it, this leader has a record of what it revealed itself, and the term check rules out a later one. So the limit is now the time of that note, and not the time of the election.
A child's first note takes the time of its parent's last. This holds for every election, so any failover gains a round or two.

What is left is the time from a child's first vote until its leader is ready, and the instants between the parent's last write and the seal if the split overtakes their round.

**The option not built** was to let each replica report "no child here yet" with its answer, and count a majority at the assembler. It saves a round trip, but a move can change the voters while the group is sealed, and the assembler's metadata may lag behind that.

**The second that was lost in a failover** was not the split's. A node whose poll of the metadata's leader had timed out went round the voters, found none leading yet, and came back to the silent one, which cost it 1.5 s more. That is why one node had deleted
the parents a second after the other. And its first poll of the new leader was held for 0.5 s like any other, while its changes waited to learn who led. The silent voter is now polled on the side, and a poll that looks for the leader is not held.
`SilentLeaderTest` failed in all seven cases before, and in five with only the first change. A replica's thread could also miss the wake-up for its hand-over, which cost 0.1 s.

Seed 713's options with five faults, on 8 quiet cores, once each. The times are in seconds, before and after.

| fault | writes stalled | oldest cut |
| --- | --- | --- |
| `split`, on cold nodes | 1.9, 0.6 | 2.6, 0.8 |
| `split+pause@metadata-leader` | 3.6, 2.3 | **5.2**, 2.7 |
| `split+deaf@metadata-leader` | 4.0, 2.8 | 4.7, 3.1 |
| `seal+pause@metadata-leader` | 2.9, 2.4 | 4.9, 2.9 |
| `seal+deaf@metadata-leader` | 2.6, 2.6 | 4.0, 3.4 |

The first row flatters the change: in the earlier run the nodes were slower to warm up, and 33 joins were under way.

## How it was tested

`SplitSimulationTest` runs the real machines, leaders, timelines, folders and write path over the model of Raft, with the real recovery gate. Six nodes split one group into up to eight. At each step a node may crash, pause or be cut off, all may lose power, or one may return
with an empty disk or a disk from any earlier step, also from between two renames. Meanwhile groups move, one voter or all three, learners come and go, the mapping grows, and the index may be deleted. It checks every answer, and everything that any replica vouches for, with an instant just after each step. Children are slow to open in it, and it fails if sealed groups or new children are seldom vouched for.
It does not run `ManagedReplica` or `Splitter`, which have threads, but a copy of their rules. It has no accepted loss, and a rename is durable at once in it.

| planted bug | what is seen |
| --- | --- |
| a child is trusted although it was made from files | a committed entry is replaced |
| outcomes are not inherited | a write is applied twice |
| a sealed parent vouches for as long as it leads | a cut would tear |
| a sealed parent goes by its node's copy of the metadata | a cut would tear |
| a node answers term checks for a child that it has opened as if it had not | a cut would tear |
| the children take over without a majority | the index never recovers |

The first took 634 seeds to show while old disks came at random, so the story now also keeps disks from the seal, and brings them back beside a replica that lags.
That addition had a bug of its own: its timer could cut a node off after the story had healed everything, and never heal it. Four of 400 seeds failed so, and in each the replica that lacked writes was on such a node.

`SplitTest` does the same on real Ratis and Lucene. It holds a split after its seal by taking the metadata's majority away. One of its stories fails if a child made from files is trusted, and another if no child is. The fault check has `split+FAULT`, which deals any fault within a second of a seal, and `--beside splits`.

## What went wrong

**The simulation found a second leader,** in one seed of 400, after a thousand others had passed. The cause was older than splitting. A group had moved from three nodes to three others, and was on its way back.
Two of the first three were empty newcomers again. The third had an old disk and had heard of neither move, so it held a [recovery election](doubtful-disk.md) among the voters that it knew, and the two promised. It takes no old disk, only a voter that
is cut off from the metadata, and two former peers that are empty at once. Learners could do that before, and moves of whole groups make it likelier. A newcomer or learner now promises only to a claimant that has heard from the members in
*its own* metadata. `FormerVoterTest` fails on all its seeds without that.

That rule changed the histories of the recovery simulation, and one of 20,000 then never recovered. A former voter, now a learner, stood again and again, since the model has no pre-vote, and its term deposed each leader at the first append to it. The model
sent that append at once, where `RatisRun.feed` waits until the leader has committed an entry. The model now waits too.

**The first run of the check broke promise 6:** the metadata's leader was paused just after a seal, writes stalled for 5.5 s, and a cut aged 7.8 s. Several waits added up.

- The request of step 3 waited three seconds for the paused leader, though the node's polls had found the next one after half of that. Any call to the metadata's leader is now sent again as soon as another is known.
- The leader gave the paused voter its second of grace. A voter that does not answer within 300 ms now gets none.
- Every child stood for election 10 ms after it opened. One that found its peer not yet open lost the election, and waited a whole timeout. We read this from the code, and did not see it in the logs. A new child now asks again, and
  the replicas stand in turn, the preferred leader first, which should also save a hand-over afterwards.

Three later runs broke no promise. All had `small` and `--probe-shards 24`, with the nodes and the clients on four cores of a busy machine, so the times are only a guide. The first two had 1,000 writes a second.

| seed | nodes | faults | groups gained | writes stalled | oldest cut |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 | `split` twice | | 1.0 and 1.5 s | 2.1 and 2.7 s |
| 1 | 3 | then `split+` `kill`, `pause`, `old-disk`, `partition`, `kill-all`, `empty-disk` | 39 in all | 2.9 s at most | 4.0 s |
| 2 | 3 | `split+` `pause` and `kill` of the metadata's leader, `kill-all-lose-disk`, `old-disk`, `deaf` | 24 | 2.1 s | 3.5 s |
| 3 | 6 | `--beside splits`: `kill`, `pause`, `partition`, `old-disk`, `split+empty-disk`, with five moves of whole groups | 33 | not judged | not judged |

The times leave out the faults that kill every node. In one more run on the same cores, four clients loaded one group of 96 shards flat out, at about 45,000 documents a second. It split into three by itself after 11 s, no bulk was
answered for 1.9 s, and all 2.2 million documents were there. Splits have since met [real power losses](promise-runs.md#the-latest-runs), and `auto` has not been run on a large cluster.

Moves of whole groups at first ignored that [among small nodes](small-nodes.md) an index leaves out the sets of others, and undid that placement at once.
They now ask the same question as moves of single replicas do.

## Known limits

- The pause in writes needs the metadata's leader to end it, so for that moment a group's writes depend on the metadata. A split is never called off.
- If `accept-metadata-loss` forgets a split, the metadata names a parent that no node has, and the children are deleted.
- The planner counts groups and not their shards, so a number of groups that is no multiple of the sets, or that was reached in small steps, loads the nodes unevenly.
- A split changes the number of groups, so the whole index is sent to every node, and not a delta.
- The split of a group of real size, or of hundreds of shards, has not been timed.
- A projection that was built before a split keeps the parent's shards in one partition until it is built again.
