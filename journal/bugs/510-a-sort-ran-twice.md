# A sort ran twice, and its client gave up

The fault check with turned knobs broke promise 6 a third time, [after 501](501-forced-build-stops-a-node.md): on both surviving nodes a statement got no byte for 40 s, from the first second on.

**A wrong guess.** The report says `REPEAT probe`, so I looked for a wait that never ends in a transaction's first statement. There is none. `SlowCursors` reports under the same name, and its first statements are a sort of 30,000 rows and a join of 100,000.

On three cores instead of four, the sort took 39 to 40 s in every run. 09c368c4 took 42 s there; its CI had given the check a share of 16 cores. Thread dumps every 3 s and a wall-clock profile showed four causes.

| cause | mend | effect on three cores |
| --- | --- | --- |
| A forced build ran on the scan's thread, as one of dozens of runnable ones. It kept a core from the other queries for 15 to 20 s, and that time made the query as heavy as any can be | Forced work has threads of its own | a build takes 6 to 10 s |
| Each slab of a build closes a shared arena, which waits for every running thread. That was 15 to 35% of the build | Small arenas are closed aside | counted in the line above |
| Between the passes of a merge, the sort wrote blocks of 15 rows, since it went by the size of operators' batches | Those passes write whole blocks | the merge takes about 10 s, where it took 20 |
| **The statement ran on its connection's thread, had too many rows for that, and started over: after the whole sort** | A run whose first row took long keeps its rows on disk, for as long again | see below |

With the first three the client still heard nothing for 38 to 40 s. With the fourth it waits 28 s on three cores, beside a busy machine. Each figure is of one or two runs. The check is unchanged.

The fourth needs no knob. Any statement that had been brief eight times, and then sorted or grouped much before giving over 4 MB, did all that twice. `WaitingRowsTest` covers it.

The dumps also showed the threads of cuts and of Raft waiting for a new thread to start, for each call to the dead node, to look its name up. Those threads are now kept.

## Work that gives way

`MergesGiveWayTest` failed in the same run. It holds a node's only core and expects upkeep to wait, but background work gets ten slices a second however full the node is, and after a stall of 100 ms one of those finished the merge.
The scheduler now takes its clock as an argument, and that test and `CheckpointsTest` stop it. The cause was read from the result, and not staged.
