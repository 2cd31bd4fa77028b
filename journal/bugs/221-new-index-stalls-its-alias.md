# A new index stalled every search of its alias

**Found by** a model's independent check of a record of requests. Beside a dead or paused node, searches waited 10.5 s (`repro/fixed/new_index_holds_up_searches_of_its_alias.py`).

**Cause.** Since [bug 194](194-alias-misses-a-new-index.md), an index with aliases opens only once a silent node's lease has lapsed. A search waited for a cut of every member.

**Fix.** It passes over a member that has never opened, as a pattern does. If a state from after the cut shows it open, the search begins again. During an upgrade that state comes from the metadata's leader.

**Test.** `TargetsTest.anAliasPassesOverAMemberUntilItHasOpened`.
