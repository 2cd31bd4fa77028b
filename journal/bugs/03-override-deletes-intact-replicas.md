# Accepting a loss deleted replicas that were still opening

Found by the outside check of f5f98ea.

**How it showed.** `accept-data-loss`, run just after a node had come back, emptied groups whose files were intact: 10,061 of 30,000
documents in `repro/fixed/accept_data_loss_empties_intact_index.py`.

**Cause.** Only a replica that was both intact and open counted as a survivor, and everything else counted as lost. That took in a replica
that was still opening, one that could not open on a full disk, and every replica of a node that was up and missed the survey's 2 s.
`accept-metadata-loss` chose its survivors in the same way.

**Fix.** Each host of a leaderless group must be accounted for (`Survey.undecided`): its replica is open, or it has looked and found its files
missing or damaged, or it is silent and listed as down. Both commands survey again until that holds. After 15 s they fail with 503, name the nodes
and change nothing.

**Tests.** `AcceptedLossTest.anIntactReplicaThatCannotOpenIsNotGivenUp` failed before the fix. `SurveyTest` has the other cases.

**Cost.** A command may wait 15 s. To give up a replica that is intact and never opens, the operator has to stop its node first.

**What is left.** A node that is down is taken for gone, which is what the command says. Without the metadata nobody is listed as up, so
`accept-metadata-loss` takes a voter that is silent for 2 s for gone.

**Attacked.** Someone else read each state that a host can be in, and found no intact replica on a node that is up given up. What the command does give up is now [kept aside](forgotten-replicas.md) if it may be an only copy.
