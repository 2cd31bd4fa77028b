# Merging the shelved engine

**The problem.** 2b570f3 and ba9da66c both start from f5f98ea. The first has 57,000 lines of engine, SQL and tools, and holds 1,500 joins a second where the second does not. The second has some hundred fixes, and was released.
A cherry-pick left 239 files in conflict.

| option | outcome |
| --- | --- |
| Take its features one at a time | Not tried. It is one commit, and its features share `Scans`, `JoinTable`, `Step` and `Type` |
| Merge all of it | Its splitting of groups deleted the last copy of 1,001 of 2,000 documents, and disagrees with the ledger and the lineages in ways that give no conflict |
| **The engine whole, over ba9da66c's `cluster` and `cut`** | Chosen. The fixes are thickest in `cluster`, and the engine's value lies elsewhere |

The conflicts were committed as they were, and resolved module by module. So the commits from 9ceafc7f to d76dd425 do not all compile: skip them in a bisection.

**Left in 2b570f3:** splits, wire levels and rolling upgrades, the timings and placement for small nodes, and its second fixes of bugs that ba9da66c had fixed (`Workspace`, `FlushedMemtables`, its `ColdStart`, its ways of stopping a loop).

**Formats.** Both builds claimed format 4 and wire version 5 for different bytes. They are now 5 and 6. A folder of ba9da66c opens whole, and one of 2b570f3 is refused untouched.

## Conflicts that git did not show

| rule of ba9da66c | test |
| --- | --- |
| What is evaluated twice must agree | `ArrayValuesTest`, `UnrepeatableInputsTest` |
| A guarded subquery fails for no other row | `TermsTest`, `GatesTest`, `GuardedSubqueriesTest` |
| A group's mapping only grows, and a stored value is trusted only as it was parsed | `MappingTest`, `RetypedFieldTest` |
| A new field is checked against the groups | `AcceptedLossTest` |
| A change of rights is judged when it is applied, and no node goes by old ones | `MetadataMachineTest`, `RevokedUserTest`, `LoginsTest` |
| A request is judged again after its body | `OperatingTest` |
| The warm-up repeats nothing harmful | `QueryReplayTest` |
| Loops spend `Effort`, on every thread of a task | `CpuSchedulerTest`, `JoinOrderTest`, `SlowPlanningTest` |
| No core is given up under a lock | `CodedKeysTest`. The suspicion was false |
| Memory is charged first | `RegexMemoryTest`, `SessionTest`. `NumberedKeysTest` went with the translation of keys, in 1022d180 |
| Tables use `SeededHash`, and coded text is not spelled out for it | `ArrayValuesTest`, `CodedKeysTest` |
| Each index has a write window, also under an alias | `BulkEndpointTest` |
| One message is one transaction | `SessionTest` |
| A follower's backlog of changes is bounded | `LargeProjectionTest` |
| Cold nodes are admitted as before | `NoCollapseTest`, `RecoveryBacklogTest` |

## Wrong turns

- To agree with OpenSearch, a scalar field was made to take `[5]`. That broke the promise that an array fails its item, and the fault check caught it in every story. It now needs `"coerce": true`.
- The cherry-pick silently dropped two rows of a test that refuses `routing`.
- The first merge by path let `{"example.com": null}` drop `"example.com.au"`. An independent check found it.

## Every reproduction, once

The 188 cases that must say `ok` ran on c42886d8, eight at a time on a machine that was busy with other tests. None said `BUG`. 176 said `ok`, and nine more when they were staged again alone.

- `load_alters_or_drops_rows.py` needed `--type`, since `load` asks about its long amount. It then said `ok`.
- `wide_self_join_ends_node.py` timed out twice at 600 s, where ba9da66c answers in 79. Two stack samples were both in a spilled join that fills another join's table, so the new order of joins is the suspect.
- `late_accept_data_loss_drops_writes.py` could not place its pause inside the command, twice.

In the same overload, with some 290 runnable threads on 32 cores, `FaultCheckTest`'s first case ran into its limit of 600 s in its last story. Every restart before that had taken three to four times as long as usual.
With more room its seed, 253988466, took about 205 s with no violation, and that story passed four more times.

## Left open

- `bin/fuzz sql` stopped on one of its seeds, where four calls of `to_regtype` allocated 105 MB. Each use of the value planned its subqueries again, and an `IN` was three of those. With fewer it took 44 MB, which the fuzzer's hooks still raised past its bound. As one subquery it takes 11. The fuzzer then found that a statement with an unknown name was bound again although the metadata had not changed.
  It passes its seeds, but stopped after 25,068 inputs on a literal `regtype[]` of a dozen names, each of which is looked up apart. That took 22 MB, and 67 under its hooks. One subquery over `unnest` looks them all up since.
- `GROUP BY date_trunc('hour', at)` outside UTC took 228 ms against 101, in one run before a look-up was taken out.

[What the merged code costs](what-the-fixes-cost.md) has the timings.
