# Full disks lost acknowledged writes

Found by the outside check of f5f98ea.

**How it showed.** With one node down, the other two disks filled and an election followed. When there was room again, 100 of 200 acknowledged
documents were gone. With three full disks the cluster stayed red for good. `repro/fixed/full_disks_lose_acknowledged_writes.py` stages both.

**The cause** had two parts. When Ratis cannot write its term and vote, it still renames the empty draft over `raft-meta`, and we took that for a damaged
replica. And a damaged replica gave way as soon as any peer was intact, however far behind that peer was.

**The fix.** A replica that starts makes an unreadable `raft-meta` afresh, with the term of its promise or of its log, whichever is later. That is
no worse than [an old disk](../doubtful-disk.md), which every starting replica is suspected of. A replica that is already trusted may not forget its vote, so
if it meets such a file between two runs of Ratis it fails, and starts again. The terms that an override skips are now stored in the promise too.

A damaged replica gives way only when its peers are sure to have every write: one of them leads, or two of the three voters are intact. Until then its files
stay in place, and are tried again. One that can still serve does so, and hands over the lead if it can. [Empty replicas](08a-two-lost-disks.md) follow the same rule.

**Tests.** `DamageTest.aLostTermAndVoteAreMadeAfresh`, and in `RecoveryTest`, `twoDamagedReplicasAreNotRebuiltFromALaggingThird` and
`aDamagedReplicaDoesNotGiveWayToALaggingOneAndWaitsForTheThird`. Both forms of the script end green with 200 documents.

**Cost.** Two replicas that are damaged at once, in a group without a leader, now need an operator even if the third happens to be up to date.

**Left.** A replica is damaged as a whole. Two with sound logs and rotten segments could feed a lagging third, and do not.

**Attacked.** Someone else cut the power on four nodes 15 times, with real loss of unsynced data and about half of them in the middle of a move, and each time wiped, aged or damaged one disk. The cluster
always turned green by itself, and lost no acknowledged write. But a damaged replica gave way to an old one and a lagging one, and was then deleted with the only copy. Now some peer's log must reach
its commit mark, and a peer counts only once it has opened, and so checked its files (`PeerReports`; `RecoveryTest.aDamagedReplicaDoesNotGiveWayToAnOldOneAndALaggingOne`). Reports have one more field, which older builds skip.
