# A reshape revived deletes that had expired

Found by a model's independent test of the promises under faults.

**How it showed.** A delete that only a slow named feed still kept refused a write of a lower version again after a reshape.

**The cause.** A first copy got every tombstone that the shard kept, and the follower stored each as new.

**The fix.** Of the deletes from before it began, a follower gets only those that writers still see. It needs none of them.

**The test.** `FeedPropertyTest.aFirstCopyGetsOnlyTheEarlierDeletesThatWritersSee`.

**What stays.** A delete that writers still see begins its time again in the new index.
