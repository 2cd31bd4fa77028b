# K26 and K33: what sessions keep could leave queries no memory

Found by a model's reading of the journal.

**How it showed.** In `OneRequestTest.usersWithoutLimitsLeaveRoom…`, the sessions of a user without limits could keep all of `node_query_memory` in named statements.

**Cause.** Nothing takes those back, and [only a role](159-searches-escape-limits.md) bounded their sum.

**Fix.** All sessions together keep at most three quarters of that memory. A user who keeps under a thirty-second may go on to seven eighths, and so can still prepare statements.

**Cost.** A statement, parameter or setting beyond that gets 53200, where it used to take the room of running queries.

**Where other uses leave less.** Those shares are of the limit, so beside large dictionaries statements could still fill what remained. A statement is now named only if the pool can also
find a third more than all sessions keep, or a seventh for a modest user. The allowance would not do, since it counts on dictionaries being given back. `OneRequestTest.statementsLeaveRoomAlso…` failed before.

**Left.** Roles do not limit connections or writes, and do not promise to.

**K33.** `repro/fixed/largest_requests.py` sends 18 shapes of request in four sizes, from eight clients at once, to a node of 256 MB. The node answered all, and gave back its charges.
It compares no allocation with its charge, which `TreeSizeTest`, `SourceFilterTest` and `BulkParserTest` do for their parts. A bulk [no longer keeps](k60-large-bulk-is-refused.md) an uncharged copy.
The other uses that [lie in the slack](32-memory-charged-to-nothing.md) are as they were.
