# A node that was given up woke and acknowledged writes

*The [write lease](../write-lease.md) has since replaced the notices, whose code is in ba9da66c, and closed what they left.*

**How it showed.** The checks of [the fix for late overrides](late-force.md#left-open) found two cases. In both, a hung node woke while the metadata had no leader, and 18 of the 47 writes that it then acknowledged were set aside.
- `repro/fixed/stuck_accept_data_loss_empties_returned_index.py`. The command's entry waited in a leader without a majority, and was applied later.
- `repro/fixed/given_up_node_acknowledges_writes.py`. The command had answered 200.

Two voters of three that wake together did the same: 23 of 82 on bcb5404 (`repro/fixed/woken_replicas_were_given_up.py quorum`).

**The cause.** The node could learn of the override only from the metadata, though the nodes beside it had taken part in the command.

**The fix.** Before the command sends its entry, it leaves a notice with every node that answered its survey: which nodes it gives up, in which groups, and at which version they were listed as down. Each keeps it in `given-up` in its data folder
(`LossNotices`). The absent nodes are sent it too.

A node that finds it has stalled for 2 s asks up to 16 peers, and holds its groups' answers until they have replied, for 2 s at most. If there is a notice, it answers no write or `GET` for those groups until a later state lists it as up.
That state comes after the entry in the log, and shows it, or comes before it, and then the entry is refused. So each answer is also checked against the state, since a replica closes only a moment after the news.

The entry is still applied late. But it then gives up only what the operator accepted. The metadata, its log and its rules are unchanged, and a notice can only withhold answers.

**Why the entry is not voided or undone.** We reasoned these through, and built none.
- *An entry that only proposes, or is void in another term.* Some last entry lets nodes act. A leader that finds it cannot tell whether its predecessor committed it, so that entry can be stuck in the same way.
- *Putting the old group back while the new one is unstarted.* The entry that starts it is then the last one.
- *Putting it back while the new one has taken no write.* With clients writing, it takes one as soon as it opens. And it does nothing for a group with a survivor.

Each moves the moment from which a lost majority costs writes, and none helps after a 200 under load.

**The tests.** `LateOverrideTest.everyNodeIsLeftANotice…`, `DataServiceTest.aReplicaThatIsOrMayBeGivenUp…` and `LossNoticesTest` fail without their parts of the fix. The scripts now lose nothing, nor does `woken_replicas_were_given_up.py restarted`,
which lost 18 of 18 on bcb5404.

**The cost.**
- After a stall of 2 s a node's answers wait for one round trip, or for 2 s if a peer is silent or dead. Without a notice nothing new waits for the metadata.
- If the command fails after it has left notices, the groups that they name get no answers from those nodes until the metadata has a leader. That is so even if the entry was never logged.
- The command takes one more round to the quorum and one to all nodes. Each node has one more thread, and after an override one more file. Earlier builds ignore the file, and keep no notices.

## What is left

A node that was cut off and never stalled asks nobody. One that wakes and reaches nobody with the notice in 2 s goes on (`woken_replicas_were_given_up.py alone`, expected to fail: 18 of 18). While out of reach, either sees just what it would if
the others had died with no override, and then it must take writes. That is [the case of a forced deletion](08c-forced-deletion.md) again. A cut-off node could ask when its links heal, which would shorten the loss and not prevent it. It does not.

Two more were found by reading, and not staged. A hypervisor that stops all of a guest's clocks hides the stall. And a host that was up with no intact replica gets no notice about itself, so it could be refilled by the woken nodes, and lead, before a stuck entry is applied.

## Attacked

An independent check ran clusters of four nodes at 6f1c558b, and lost no write.
- **With no override,** 11,960 creates went through 15 faults: pauses of 2 to 4.5 s of one, two or all nodes, twice with a kill. None was applied twice or refused with 4xx.
- **Overrides** succeeded beside a hung disk and for two voters of three, and a node started on a garbled `given-up`. The nodes that were given up and refilled took writes after later pauses, with the metadata's majority and without.
- **Both overrides,** after which two of the metadata's three old voters woke while the new metadata had no leader, lost nothing in three runs. The build before the fix lost 109 of 153. By reading, an old majority that elected a leader before it heard of the new voters would settle its own notices. That did not show.
- **One find.** 3,000 `GET`s of a 250 KB document waited for a paused leader, a peer died, and the leader ran out of its 400 MB, in 4 runs of 7. Replies under 256 KB are charged to nothing while they wait. bcb5404 ended in 1 run of 5, so the hole is older, but the wait of 2 s seems to widen it.

Large clusters, full disks and overrides that fail were not tried.
