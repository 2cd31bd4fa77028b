# A growing cluster forgot an index that had three replicas

Found by the developers, in their own tests and reviews.

**How it showed.** A single node grew to three, and the metadata's new voters were slow to open. An index got its three replicas and acknowledged a write. After a power cut the first node
had an old disk. Health was green, and the index was gone (`repro/fixed/growing_cluster_forgets_index.py`). That is one lost disk, which promise 5 covers.

**The cause.** Indices and the metadata grew side by side. While the metadata has one voter, nothing but that disk says which indices exist, and where.

**The fix.** While the metadata has one voter and another node could vote (`ClusterState.awaitsSecondVoter`), its leader plans no move of an index, and creating an index waits.

**The test.** `OnlyVoterTest.nothingIsPlacedOrAcknowledgedWhileTheMetadataIsOnOneDisk` fails without the fix. The script now finds the write.

**The cost.** Replicas begin to move only when the metadata has grown. If a new voter cannot open its replica, none moves, and creating an index fails with 503 after 30 s, until that node is mended, stopped or drained.

**Fields and users (K12).** A model's reading of this file found that other changes of that time were still acknowledged with one voter. Each is now logged, and answered only when the metadata has a second, or with 503 after 30 s.
Drains and `forget-node` do not wait, since they are the way out. The same test has a new user, which was acknowledged too soon before.

**Attacked.** Someone else killed, and in another run paused, one of two new nodes while the metadata still had one voter. An index was created within 4 s, and a field was added.
