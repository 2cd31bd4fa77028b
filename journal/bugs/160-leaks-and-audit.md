# Names and queries leaked, and the audit log had gaps

**Found by** a model's independent test of the guards (`repro/fixed/small_leaks_and_gaps_in_the_audit.py`). The last four rows were known, from reading (K24, K25).

| how it showed | cause | fix |
| --- | --- | --- |
| A 403 for an alias named its hidden index | the error named what was checked | `Caller.requireBehind` names the alias, and audits the index |
| Replacing a hidden view told its columns | they were compared with the new ones | its name counts as taken |
| A new user saw a deleted one's queries | they were kept by name | they are one's own only while their login holds |
| Blanks kept a change's body off the record | a body of over 16 KB was left out | each member is kept by itself, without blanks. A long list of alias actions gets a line each |
| Mapped fields, and two denials, had no line | nothing logged them | they are logged, and `GET /hidden/_alias` gets 403 |
| A revoked user went on fetching | rights were checked at the start | they are checked for each batch |
| Other accounts could read `state`, `queries` and `joins/` on a foreign volume | only some folders were closed | nodes run under a private umask, and close what earlier builds left open |
| The console showed its history to the next login, passwords too | it was kept for the browser | it is kept for one user, and without passwords |
| The console's CSV could hold a formula | text was written as it is | such text gets a `'` |

**Tests.** `DiscretionTest`, `DataFolderTest` and `ConsoleTest`. The console's steps were not run without the fix.

**Cost.** A look at the rights for each batch, which was not timed. A user with a new password no longer sees its earlier queries. Nodes that share a folder of snapshots must run under one account.

**Left.** Any user can still push lines out of the audit log (K27). A member of over 16 KB, such as a large mapping, is logged as `...`.
