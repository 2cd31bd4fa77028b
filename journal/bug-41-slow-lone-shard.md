# Bug 41: a slow node with a shard that has no replicas stopped every index's cuts

**How it showed.** `repro/slow_lone_shard_stops_all_cuts.py` and `repro/slow_unreplicated_index_stops_all_cuts.py`. With one node 1 to 2.5 s late, no cut was made at all, and after 30 s queries of replicated indices
failed on the sound nodes (promise 6).

**Cause.** The assembler waited for every index whose groups had each been heard in the last 3 s. A slow node's groups can each be heard, and yet never all in one round.

**Fix.** A round that is 3.5 s old, half a second before it would be dropped, is published with the indices that are complete in it. Which numbers a cut has for an index is unchanged.

**Test.** `CutServiceTest.anIndexWhoseGroupsAreHeardOnlyByTurnsHoldsUpNoOther`, which failed without the fix.

**Cost.** While such a node lasts, the other indices' cuts are up to about 3.7 s old, and `latest` waits as long. A connection that has read one of them waits for a later cut of the slow node's index.
