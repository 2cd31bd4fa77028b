# Idle sessions kept their last query's rows

**Found by** a run of every case in `repro/cases.txt`. In `plans_outgrow_their_statements.py`, some 30 clients that had each asked for one row of 8 MB ended a node of 256 MB, in five runs of five.

**Cause.** A fix for [K48](k48-flood-on-fresh-nodes.md), 0aef7973, gave each query's ticket a meter of its CPU. A session keeps its last ticket until its next statement. A heap dump showed 213 MB behind those meters, in the last pages of queries that had ended and were no longer charged for. No release has the bug.

**Fix.** A closed ticket drops its meter.

**Test.** `AdmissionTest.aClosedTicketLetsGoOfItsQuery` failed without the fix.

**Cost.** None.
