# `load` stopped if a node died while its index opened

**How it showed.** An independent check of the operator's tools found it (`repro/fixed/load_stops_if_node_dies_as_index_is_made.py`). `load` was given three nodes, and the first was killed while it created the index. The command ended having loaded nothing.

**The cause.** Rows were sent again for three minutes, but the steps before and after them tried each node once. The other two said 503 until the new index's groups had been replaced.

**The fix.** Those steps go round again, for the same three minutes, while any node says 429 or 503.

**The test.** `LoadTest.theStepsAroundTheRows…` fails without the fix.

**The cost.** Against a cluster that stays unavailable, the command fails after three minutes and not at once. It says why it waits.

**Attacked.** Someone else killed the first of two or three nodes in 21 loads, as the index opened or late among the rows, and paused it in one: each loaded every row once, though the paused one took 154 s.
