# `_delete_by_query` outlasted its timeout

**Found by** a model's independent test of the fix of bug 193, which caused it. Beside a silent shard, a timeout of 2 s took 20 (`repro/fixed/delete_by_query_outlasts_its_timeout.py`).

**Cause.** Its wait for undecided writes knew neither the deadline nor the client.

**Fix.** It looks at both while it waits, at no cost.

**Test.** Only the script.
