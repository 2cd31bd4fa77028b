# A restarted node refuses a pattern at an earlier cut

**Found by** a model's independent test of the clients, in the fix of bug 108.

**How it showed.** `logs-*?cut=ID` gets 409 on a node that has started since that cut, though nothing changed (`repro/fixed/restarted_node_refuses_pages_of_a_pattern.py`).

**Cause.** `FormerNames` is kept in memory, so the node cannot tell.

**Fix.** When a node has joined, it asks the metadata's voters what they remember, and puts that before its own memory (`NameInheritance`). So the names outlast a rolling restart.

**Test.** `TargetsTest.aRestartedNodeJudgesAnEarlierCutByAPeersMemory`. Only the script covers the call.

**Cost.** A call to each voter at each start, from wire level 8. If none answers that ran at the time, the node still refuses.

**Rejected untried.** Going by `aliasedIn` and the cut's indices would give wrong answers, since an index keeps no trace of an alias that it has lost. A version of the last such change, in the state, would refuse after changes to other names too.
