# `cluster stop` missed the nodes of a start that was killed

**How it showed.** An independent check of the operator's tools found it (`repro/fixed/killed_start_leaves_nodes_that_stop_misses.py`). `cluster start` was killed just after it had launched nodes. `cluster stop` then said "stopped", and left them running.

**The cause.** Pids were written to `cluster.json` only after all nodes had been launched, and a node is found by its pid.

**A first fix was worse.** It looked for a stopped node among all processes, by its arguments. Its check made `stop` end a container's nodes, those of a cluster whose folder had been renamed, and a shell (`repro/stop_ends_*.py`). A path is no identity. That fix is gone.

**The fix.** A node's process waits for a line on its input, which the command sends once the pids are on disk. If the command ends sooner, the process ends without starting the node.

**The test.** `LauncherTest.aNodeWhosePidWasNotRecorded…` fails without the fix.

**The cost.** Each start goes through one more shell.

**Attacked.** Someone else killed `start`, `start-node` and `add-node` 55 times as they launched nodes, and `stop` left none running; the three scripts that broke the first fix pass.
