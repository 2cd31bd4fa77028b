# After a half-finished upgrade, one restart stopped the cluster

Found by a model's independent test of the operator's tools.

**How it showed.** A node was killed inside `finish-upgrade`, and taken back to fd08bf64. Health was green. The next restart of another node put level 8 in force, which shut the older one out just as it was needed (`half_finished_upgrade_stops_the_cluster.py`).

**The cause.** A folder's stamp meant two things: older builds refuse it, and the next start puts the level in force. The second is safe only when the first holds of every member.

**The fix.** The command first bars older builds from every folder, beside an empty file that keeps the node's next start at the present level. Only when all have answered does it stamp them, which removes that file.

**Rejected.** Having a stamped node refuse older builds at once leaves the unstamped ones admitting them, so health could still be green before the outage. A call of its own for the first step cannot be sent below its level, so a bit in the old call's number says which step is meant.

**The test.** `UpgradeTest.aRestartDoesNotRaiseTheLevelWhileAnyMemberCanGoBack` and `aBarredFolderKeepsEachLevelThatItsNodeHasStoredAt`.

**The cost.** One more round of calls in the command. As before, a node that it has reached cannot go back.
