# `adopt` took stale replicas for a majority

**How it showed.** It answered 200 with no doubts and lacked 7 acknowledged writes, whose node was only down. In one case a voter had been away and another came back on an old disk. In the other, an only replica had been given up by `accept-data-loss`, and its group had gone on elsewhere.

**The cause.** [The proof](../adopt.md) counted each sound replica as a voter that remembers what it acknowledged, and believed the best one's list of voters. A serving replica earns that trust from `RecoveryGate`. One that its node finds deleted at a start is set aside unchecked.
A node that did not answer was only mentioned beside some other doubt.

**The fix** is two more doubts in `AdoptionPlan`.

1. **Any listed node that is silent.** Stale replicas name stale voters, so it is not enough to ask after those.
2. **A majority that needs replicas in `deleted/_unknown-UUID/`,** whose nodes were away for the whole deletion. They count only if every voter was heard and one of them saw the deletion. The first rule alone would pass the same stale replicas once the newer ones had expired, and a node that returns late keeps its own for longer.

| option | why not |
| --- | --- |
| Excuse a silent node if a majority saw the deletion while serving | A named folder does not show that: a node that starts during the deletion has one too. It needs a mark on disk and a field in `PreparedReplica`.  At first it was not built, so any node that was down forced `--accept-data-loss`. |
| Never count a replica that missed the deletion | With all voters heard, the one that saw it shows that these were the voters, and the best of them has every write. |

**The rest.** A stale replica whose node started while the deletion was under way got a named folder, and passed if every listed node answered and the newer replicas were gone. So the first option was built.
A replica that closes for a deletion marks itself `served-to-the-end`, if it is a voter of the deleted group, is out of recovery, and has been cleared. The mark takes the place of the folder's name.
If most voters have it, Raft's own argument holds and no silent node is a doubt. What 09c368c4 deleted has no marks, and so needs `--accept-data-loss`.

**Tests.** `AdoptionPlanTest.aSilentNodeIsADoubt…` and `replicasThatMissedTheDeletionDoNotPassForTheIndex` failed without their rules. The script is `repro/fixed/adopt_vouches_for_stale_replicas.py`.
