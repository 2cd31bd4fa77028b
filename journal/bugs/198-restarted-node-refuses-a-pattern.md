# A restarted node refuses a pattern at an earlier cut

**Found by** a model's independent test of the clients, in the fix of bug 108. **Open.**

**How it showed.** `logs-*?cut=ID` gets 409 on a node that has started since that cut, though nothing changed (`repro/restarted_node_refuses_pages_of_a_pattern.py`).

**Cause.** `FormerNames` is kept in memory, so the node cannot tell.

**Rejected untried.** Going by `aliasedIn` and the cut's indices would give wrong answers, since an index keeps no trace of an alias that it has lost. The state needs the version of its last such change.
