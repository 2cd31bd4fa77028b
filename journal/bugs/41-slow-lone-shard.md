# Bug 41: a slow node with a shard that has no replicas stopped every index's cuts

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/slow_lone_shard_stops_all_cuts.py` and `repro/fixed/slow_unreplicated_index_stops_all_cuts.py`. With one node 1 to 2.5 s late, no cut was made at all, and after 30 s queries of replicated indices
failed on the sound nodes (promise 6).

**Cause.** The assembler waited for every index whose groups had each been heard in the last 3 s. A slow node's groups can each be heard, and yet never all in one round.

**Fix.** A round that is 3.5 s old, half a second before it would be dropped, is published with the indices that are complete in it. Which numbers a cut has for an index is unchanged.

**Test.** `CutServiceTest.anIndexWhoseGroupsAreHeardOnlyByTurnsHoldsUpNoOther`, which failed without the fix.

**Cost.** While such a node lasts, the other indices' cuts are up to about 3.7 s old, and `latest` waits as long. A connection that has read one of them waits for a later cut of the slow node's index.

**Attacked.** Someone who had not written the fix had groups decline at random in 20 simulated runs, and found no torn cut. But an index whose group always answered 3.3 to 3.7 s late, which
used to be in every cut, was now in none, so its queries failed: each round was published without it just before its answer came. An overdue round is now published only while no round that is still kept has
all its answers. `CutServiceTest.anIndexWhoseGroupAnswersJustWithinARoundStaysInTheCuts` failed before that. Delays of 3.3 and 3.5 s now cost what they did at first. At 3.7 s, a tenth of a
second short of where it always was left out, the index still fell behind. The other indices' cuts may be about 4 s old while a late index is waited for.

**The last tenth of a second.** A round that got whole at 3.9 s was dropped before the next one did, and in that gap an overdue round was published without the late index. Rounds are now also waited for during the 250 ms after
any got whole. `CutServiceTest.anIndexWhoseGroupAnswersAtTheLastMomentStaysInTheCuts` failed without that. A group that takes longer than a round lasts counts as lost, as it always did: one with three replicas has another leader long before.

**Attacked again.** Someone who had written none of this gave the simulation groups without replicas, and slowed each node in turn by 0.4 to 4.5 s. That broke it twice.

- The last change had brought the bug back. A round that was already dropped could still get whole, so a group that always answered too late was waited for, for ever. With an idle lone shard 2 to 3.9 s late,
  no index got a cut, and the first script failed on real nodes. Such answers are now searched for lost writes, and otherwise ignored.
- If the slow node also led a group of a sound index, the takeover and the wait for the lone shard added up, to 5.4 s. An index that has been in no cut for 4.15 s now gets the oldest round that has it.

Seven of the nine cases of `SlowLoneShardTest` failed before. In 165 such runs no sound index's cut is now over 4.2 s old, and the script says `ok`. No format or protocol changed.

Safety held. In 200 random stories with lone shards, slow nodes, distant sites, crashes and clocks that jump or stall, queries were given 113,849 cuts, 11,184 of which left an index out. None was torn, or broke `age_ms`, `latest` or `min_cut`.
One story gave an id twice, because the model's log committed a post that had timed out after later ones. The real log takes them in order, from one thread.

A third person read those two changes. They choose only which complete round is published, and its instant must still be later than the last one's. The [runs against bug 46](46-distant-sites.md) had them in, but had no lone shard.

## The other indices' cuts are as old as the slow one's (K64, open)

With a lone shard's node 0.9, 1.8 and 3 s late, the other indices' cuts are 1.25, 2.15 and 3.35 s old in simulation. That is within promise 6, but they need not be.

**Tried.** A prototype published each round twice. The first cut left out the indices without replicas, and reserved the next id. The second took that id, and added those indices at the same instant once they had answered.
The other indices' cuts were then 350 ms old at all three delays, and the judge found none of them torn.

**Why it was dropped.** No node's newest cut then has the slow index.

- A connection that had read another index waited 0.8, 1.7 and 2.9 s for it, where it had not waited at all.
- A `REPEATABLE READ` transaction that begins on another index holds a cut without it, and so would get 40001, where it is now answered.
- By reading, `refresh=wait_for` takes a later id on a node for proof that the write shows there, which would no longer hold.

So older answers would have become failures. `SlowLoneShardTest.expectedToFail…` shows what is left.
