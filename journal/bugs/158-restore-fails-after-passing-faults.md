# A restore failed for good, or hung, after passing faults

Found by a model's independent tests of snapshots and of the outside libraries' edges, at fd08bf64.

| script | cause | fix |
| --- | --- | --- |
| `two_brief_s3_errors_fail_a_restore.py` | Only a whole shard counted as progress, and each error began the shard anew | Each new piece counts. A fetch keeps the pieces that still match their sums, also after a restart |
| `cut_off_node_fails_the_restore.py` | A node that was cut off failed the restore, though its group had been replaced | Its minute runs only while it reaches the metadata, and it has a say only while its group is listed |
| `restore_waits_for_a_dead_node_for_ever.py` | After a restart, the metadata [doubted every unstarted group](forgotten-start.md) for good | The doubt of a restore's group ends once every node has answered the roll call |

The end of the doubt is logged, as a new generation of the group. A leader's own knowledge would not do, since the node that dies may be the leader.

Three siblings were only read. A missing piece, as before a late mount, now gets the whole minute. Wrong bytes get ten seconds. One voter of three that cannot fetch, say for a full disk, is left out of a new group.

**What failed.** The first script still said `BUG`. Snapshots now read their pieces back, which moved its first error to the restore's very first request, and that gave up after the SDK's three quick attempts.
Each call to S3 now has six, over at least 7 s if it is asked to slow down (`S3ListingTest.aCallOutlastsARunOfErrors`).

**Tests.** `SetbacksTest`, `ShardCopyTest.aFetchThatStops…` and `UnstartedGroupsTest.aRestoresGroup…`. Two cases of `ShardCopyTest` relied on a fetch that starts afresh, and now take a new folder for each step.

**Cost.** Damage is reported ten seconds later. The generation needs wire level 8.

**Left.** A node that never returns from the restart still holds the index back, and health names the command. A group that is replaced fetches everything again.
