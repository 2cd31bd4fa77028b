# Bug 59: near capacity, a returning node gets other nodes' queries refused

**It is open.**

**How it showed.** At f5f98ea, six nodes of 3 GB shared 26 cores with their clients, at 300 joins and 20,000 writes a second, on a schema of `standard`'s size. Through seven faults 1,407 queries failed, the first with 429 while a wiped
node was rebuilt. When a killed node returned, acknowledged writes fell to 6,000 a second for 15 s. With no fault 467 queries failed, beginning just after the load. Each is one run. Every answer that was replayed
was right, and no write was lost.

**The cause** was not traced. Catching up, rebuilding and [a cold node's](cold-start.md) compiling all take CPU, and the nodes shared theirs, so the load may then have been more than they could bear.

**The script.** `returning_node_gets_queries_refused.py` runs the benchmark at that size and load through a kill and a wipe, and fails if a query to another node does. **It has not been seen to show the bug.** It was run once, on `small`
with three nodes at 3 joins and 200 writes a second, and said `ok`. CI leaves it out.
