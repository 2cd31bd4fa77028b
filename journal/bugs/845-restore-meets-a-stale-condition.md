# A restored index met a condition on another version, so an acknowledged write was replaced (845)

**Found by** a model's independent test, with `restore_meets_a_stale_condition.py`.

**How it showed.** A client read a balance of 100, at number 0 of term 1. Another wrote 150, and the first one's conditional write got 409. After `backup`, a deletion and `restore`, the 150 had number 0 of term 1, so the same write got 200 and replaced it.
A snapshot's restore did the same with a version from after the snapshot. That breaks W4.

**The cause.** A condition names a number and a term, and no index. Only a reshape and `accept-data-loss` began a later epoch, whose terms lie above all earlier ones. Every other index began in epoch 0.

**The fix.** `FirstEpochs` chooses the epoch of every new index.

| the index | begins | from level |
| --- | --- | --- |
| restored from a snapshot or a backup, or adopted, under any name | as a reshape's does: above its source, above every index that the cluster has or has deleted, and by the clock, which also gets past another cluster's | 9 |
| made under the name of a deleted one | above every deleted one. The metadata keeps a hash of each name, and after 1,000 takes every name for one of them | 10 |
| made after `accept-metadata-loss` | in that loss's era, since the metadata may have forgotten an index of its name | 9 |

The second is applied with the log's entry, so it holds against a deletion between the plan and the entry. Restored rows keep their terms, so a condition on the very version that came back is still met.

| option | why not |
| --- | --- |
| An epoch of its own for every index | It would also cover an alias that moves. But a first write would not have `_primary_term` 1, as clients of OpenSearch see it |
| Only the clock, with nothing remembered | An index can be made, deleted and made again within a second |
| Record the epoch in a backup | It says nothing of the epochs that came after the backup |

**Tests.** `FirstEpochsTest`, and `ReshapeTest.anIndexThatTakesAnothersPlace…` with the clock set back.

**The cost.** At first such an index took a second election, to skip to its first term. On three nodes of a busy machine, `PUT` under a deleted name took 1.6 to 2.0 s, and 0.5 to 0.9 s under a new one, five times each in turn.
Now a new group's log is given that term before it opens, and the two took 0.4 to 0.7 s and 0.5 to 0.7 s.

## Two indices that were made apart

Both had term 1. So a condition that was read from one was met by the other's row once an alias had moved, or after a restore or an adoption under the other's name. `condition_crosses_indices.py` showed all three on a92e6ab4, and a snapshot from another cluster.
The first option above was taken after all: the interface promises no first term, and a second election already gave 2.

| what keeps terms apart | covers | from level |
| --- | --- | --- |
| The entry that creates an index, begins a reshape or accepts a loss takes an epoch above every other index's, deleted ones too | any two indices of one cluster, also if they were planned at once | 10 |
| A new group starts at one of 500,000 terms of its epoch, by its index's uuid | other clusters' indices, and an unfinished upgrade. Two versions then have one term once in 500,000 | 9 |

| option | why not |
| --- | --- |
| Every epoch by the clock | Two clusters make indices in one second, and bursts run ahead of the clock, which eras rely on |
| An accepted loss by the clock too | Built first. With a clock that is behind other epochs it skips at random, so after a loss of metadata it could go below a forgotten one |
| Show each term with an offset of its index, and take that off conditions | It alone would cover indices that exist. But every condition in flight would fail at the upgrade, and a restored version would no longer meet its own |

**Tests.** `FirstEpochsTest`, and that script. `AdminTest` asked for the era itself as each index's epoch, and now asks for distinct ones that are no lower.

**The cost.** Terms have six digits or more. A new replica writes its term once more, which was not timed.

**Left.** Two indices that were both made before this build still share their terms (`old_indices_share_their_terms.py`). A reshape of either ends that.
