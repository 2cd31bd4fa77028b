# K48: a flood of heavy queries on fresh nodes got no answer

Found by seed 230 of `bin/cutline check`. [Floods of new connections](43-floods-of-writes.md#the-window-and-the-lobby-again-k47-k48) had another cause.

**How it showed.** `flood_of_queries_on_fresh_nodes.py` offers that seed's join at four times the capacity. 3% of the capacity was served, and 111 of 288 had no answer in 10 s.

**Cause.** `ColdStart` lets a fresh node's first backlog begin beyond the window: 32 queries, and as many as end in 6 s. It counted them. Light queries set that pace, so a minute's work of heavy ones began at once.

**Fix.** The backlog is weighed too, by the CPU that each shape has lately taken, or that its running queries have had so far. No query counts for more than the one that asks, so light ones still pass heavy ones.
Those that run and wait may be 6 s of work. In the 10 s after a shape's first answer, and after an outage, those that run may be 12 s. A shape that passes its bound is a flood until its cost has halved.

**Tests.** `NoCollapseTest.aFloodOfHeavyQueries…` and `oneOfQueriesThatTheyHaveRun…` failed before, with waits of 15 to 47 s. `aBacklogOfKnownQueries…` holds the last rule below.
The script had no timeout in two runs, and served 88% of the capacity that it found last.

**What failed.** One bound of 6 s for all got the usual load of cold nodes refused in 148 of 200 seeds: for a while that load looks like 18 s of work.
To reckon with all of a node's cores let in twice too much, and five queries timed out. Known shapes now go by the pace that was really kept.

**Cost.** A cold node whose backlog passes those bounds refuses where it used to answer late.

**Left.** A flood that is the very first use of a heavy query looks like a cold start for some seconds. With `first` the script offers about ten times the capacity, and 46 of 1,440 had no answer in 10 s. That was 299.
Light queries are now all answered beside it, where 46% were.
