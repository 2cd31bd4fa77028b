# `accept-metadata-loss` split a cluster whose majority was only cut off (K10)

**Found by** the developers, by reading.

**How it showed.** A voter that was cut off for 7 s took the command, and began a second history (`repro/fixed/override_beside_a_living_majority.py brief`). So did one that reached the leader through a fourth node (`partial`).

**Cause.** Two seconds of silence on its own direct links counted as death.

**Fix.** The command waits until its node's lease on queries has lapsed. Meanwhile, and once afterwards, it asks every node in reach for a state that a quorum has just confirmed. Any such state refuses it.
At first each node had 1 s to answer, and a model's independent test split a cluster over a slower link (`repro/fixed/override_beside_a_slow_majority.py`).

**Test.** `TwoHistoriesTest.anOverrideDuringABriefPartitionChangesNothing`. Only the script has a fourth node.

**Cost.** The command takes 4 s longer, or up to 15 s just after the loss. Waiting for the write lease would only move the line, by 50 s of outage.

**What no fix can close.** Behind a whole and lasting partition, the node sees exactly what it would if the majority were dead, where the command must work. And the majority sees one dead node, beside which it must serve (promise 6).
So both go on (`lasting`). Documents are safe so far, since each group has its majority on one side at most. Giving a side up takes `rejoin`, which moves its replicas to `forgotten/`, where `cutline salvage` reads them.
That was staged on real nodes. The side that was kept took over none of the other's new indices, not even one with the name of its own.

It is now part of the fault model, and [`adopt`](../adopt.md) takes that side's writes back, which `lasting` checks.

## What the command can see

The proof holds for the node, and not for `cutline admin`, which runs elsewhere. So it first asks the node for the other voters' HTTP addresses, and each of those for its health. It refuses if one of the same cluster has a leader, and the node has none.
That catches a partition of the nodes' own links (`command`, `AdminCommandTest.aLossOfMetadata…`). It costs up to 5 s beside a voter that hangs. The REST call asks nobody more, as before.

`rejoin` now saves the users, roles, aliases, views and templates of the side that it leaves, in a file that it names (`lasting`). Passwords are left out, since no call takes a hash back.

**Left.** A partition that hides the majority from the operator too.
