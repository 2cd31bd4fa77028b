# An override that was paused dropped writes that came after it

**How it showed.** An independent check of the operator's tools found three cases, by pausing the node that ran the command for 11 to 15 s.
- `repro/fixed/late_accept_data_loss_drops_writes.py`. Meanwhile the group elected a leader, grew to three voters and took writes. When the node woke, about 950 were lost. With no pause,
  the command could meet the end of a move, and leave the group waiting for a voter that had gone (`repro/fixed/accept_data_loss_in_a_move_stops_group.py`).
- `repro/guards/old_survey_empties_returned_index.py`. A hung node returned and took writes, and its shard was then replaced by an empty one.
- `repro/fixed/late_accept_metadata_loss_drops_index.py`. Two voters returned and made an index, which then vanished.

**The cause.** An override looks at the replicas, changes the metadata, and tells each survivor to force its voters. Neither of the last two steps knew how old the first was.

**The fix.** Each step is checked by whoever carries it out.
- A survey that took over 5 s is thrown away.
- The metadata refuses to give up the replicas of a node that is up again.
- A survivor is told how it was seen: its term, the end of its log, and its voters. It refuses if it has since had an entry of a later term, committed beyond that end, or has other voters. Each of those takes a leader.
- A survivor of the metadata also refuses if it was seen over 5 s ago by its own clock, since nothing has shut the other voters out.

After such a refusal the command starts over, for up to 15 s from when it was sent. Later it answers 409, since the operator may have stopped waiting.

**The tests.** `MembershipTest.aForceThatComesAfter…` and `soIsOneThatComesLongAfter…`, and `AcceptedLossTest.aLossIsNotAcceptedOnce…`, each fail without its check. The survey's limit is shown only by the scripts.

**The cost.** The call, a replica's report and the metadata's entry each have an added field. An earlier build cannot read a log in which a loss of an absent node's replicas has been accepted.
An operator may have to repeat the command if lost nodes come and go while it runs.

**What no check can see.** Nodes that return in the last seconds before the command acts, or that are cut off from it, can still acknowledge writes that it gives up. Those are part of the loss that the operator accepts.

**Attacked.** On real nodes, logs of f5f98ea and bcb5404 with both kinds of accepted loss replayed. Under writes, five overrides were interrupted by a survivor's pause, and three met hung or killed nodes in an index with learners.
Each ended green with no write lost, twice after the command was repeated. `MembershipTest`'s changed calls are as strict as before. Two holes were found in this version of the fix.
An entry that waits in the metadata's log for a majority is applied however late, before its absent node can be marked as up: 18 of 47 later writes were lost.
And a pause of 3 to 4 s outlasts the wait for reports but not the survey's limit, so metadata that had a leader was forced, and a new index was lost.

## The two holes

The check that attacked the first fix found both.

**A brief pause** (`repro/fixed/briefly_paused_override_forces_healthy_metadata.py`). The survey's length said too little. Now the thread that waits for it wakes every 10 ms,
and throws the survey away if it finds that over 1 s has gone by (`Vigil`). The test is `VigilTest.aSurveyIsThrownAwayIfAPause…`.

**A waiting entry** (`repro/fixed/waiting_accept_data_loss_empties_returned_index.py`). The metadata's leader was confirmed before the survey, which waits 2 s for a hung node, and the entry was then sent again and again for 20 s.
Now a quorum confirms the leader after the survey, and the entry is sent only in the 5 s after it. The tests are in `LateOverrideTest`.

**The cost.** One more round to the metadata's quorum. A node that keeps pausing for over 1 s answers 409, so ask another. If the metadata's leader fails as the entry is sent, the command may answer 503 where it used to outlast the failover.

**Attacked.** On four nodes `accept-data-loss` succeeded over slow links, under pauses of 0.5 and 1.5 s, when the metadata's leader was killed during the survey, and after `accept-metadata-loss`. Three pauses of 0.9 s in a row did not force healthy metadata, in three tries.
`AcceptedLossTest` passed once with five pauses of 1.2 s. One more loss was found, which bcb5404 has too. After a command that answered 200, a given-up node that was only hung, and woke while the metadata had no leader,
acknowledged writes that were then set aside: 18 of 47, in both of two runs. A node that was killed and restarted acknowledged none.

## Left open

For a node that had hung, both cases below have [since been fixed](loss-notices.md), in another way than is sketched here.

The leader can still lose its majority between that confirmation and the entry's commit, which is about two round trips. The entry then waits as before.
The command's 503 and the manual now say that it may still take effect, and that the absent nodes must stay stopped until the metadata has a leader.
`repro/fixed/stuck_accept_data_loss_empties_returned_index.py` widens the window with a slow link, and lost 18 of 47 later writes, in both of two runs. With `heeded` it loses none.

No fix within the metadata can close it. A new leader that finds the entry cannot tell whether the old one committed it and nodes acted on it, so it must apply it.
A second entry that confirms the first, or that starts the empty group only while the old holder is down, can wait in the same way. The holder cannot wait for the metadata before it takes writes, since writes must go on without it.
Nor can it just refuse to be given up, for the empty group may have taken writes by then.

A fix outside the metadata may exist, and has not been tried. The entry would keep the old group, and its holder would keep the replica. The new group would take writes only on the word of the running command, as a forced survivor does.
A returning holder would fence a new group that never had that word, and undo the entry. That needs a new state for a group, a durable mark on its replicas, and a rule for when those are lost too.

**After a 200 too.** The check of the last fix found a second case, which bcb5404 has as well (`repro/fixed/given_up_node_acknowledges_writes.py`). A node that was given up had only hung. It woke while the metadata had no leader, and 18 of the 47 writes that it then acknowledged were set aside.
It learns of the override only from the metadata, and may not wait for that before a write, so we see no fix: it is [the case of a forced deletion](08c-forced-deletion.md) again. A node that was killed and restarted acknowledged none, so the manual now says to end the process first.
