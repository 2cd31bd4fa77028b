# Accepting the metadata's loss could half succeed

Found by the outside check of f5f98ea.

**How it showed.** Asked of a node that had seen more than the surviving voter, `accept-metadata-loss` failed, was refused when it was run again,
and left that node without a lease for good (`repro/fixed/accept_metadata_loss_wedges.py`).

**Cause.** It took two steps: force the survivors, then have their leader record them under a higher version. The second went through the node's ordinary
client, which takes no leader that is behind it. A crash of that node between the steps would have done the same.

**Fix.** There is one step. The force moves the survivors into a new `Era` of terms. A leader whose era the state does not record yet answers nobody, and
first logs its voters, with a version from the start of that era. The command only waits for that.

**Test.** `AcceptedLossTest.aNodeThatSawMoreThanTheSurvivor…` failed before the fix.

**Cost.** The call that forces a replica has an added field, so the survivors must all run this build.

**Attacked.** Someone else had the metadata forget that an index began a new epoch. The next `accept-data-loss` used that number again, for other rows, although cuts and views are kept by it. After a loss of
metadata, an index's next epoch now starts from the era's number (`AcceptedLossTest.anEpochThatTheMetadataForgotIsNotUsedAgain`). For a forgotten move, see [what is kept](forgotten-replicas.md).
