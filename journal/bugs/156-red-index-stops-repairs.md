# A red index kept sound ones from being rebuilt or drained

Found by two independent tests by models, of the cluster and of the promises, at fd08bf64.

**How it showed.** A wiped node had indices without replicas, and was drained. A sound index then neither left it, nor got a third replica after another node died (`red_index_stops_all_rebuilds.py`, `stuck_index_blocks_other_replicas.py`).

**The cause.** A node takes two new replicas at a time. The planner took "its nodes are up" for "it has a leader", so lost groups held both places for ever.

**The fix.** Each node's polls name the groups of which it has no sound replica with a leader. A group is stalled if all its hosts that are up say so, or if its index has lost writes. Its arrivals count only against other stalled groups (`Arrivals`).

A time limit on moves would have needed no message. But a large replica takes long too, and fifty lost groups would have used up the limit two at a time.
Planning nothing for stalled groups was rejected as well: a move must still be called off when its taker goes.

**The test.** `StalledMovesTest`. The scripts cover what real replicas report.

**The cost.** A skippable field of wire level 8, which is empty while all is well. When stalled groups get going, a node may fill four replicas at once.

**What is left.** A sound group whose move fails over and over, as on the taker's disk, still holds its place (K61).
