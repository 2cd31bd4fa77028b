# 265: health explained neither a drain that cannot end nor a wait for seeds

Found by a model's independent test of the operator's tools.

**How it showed.** In `health_is_silent_while_a_cluster_shrinks.py` one of three nodes is drained under an index with three copies. It kept its copy, and `problems` was empty.
After the cluster had shrunk to one node, a restart left that red, and only its log said that it waited for its former seeds.

**Cause.** `Shortages` said nothing when no node was outside the group, which is right only for a cluster that is simply small. `Discovery` told health of its wait for `confirm-alone`, but not of that for seeds.

**Fix.** `Shortages` names the draining node and the remedies, with no change of colour. `Discovery.doubt` names the seeds.

**Tests.** The script, `DiagnosisTest.aDrainThatLeavesTooFewNodesIsNamed` and `OnlyVoterTest.aSoleSeedOfAGrownCluster…`.

**Cost.** None. No format or protocol changed.
