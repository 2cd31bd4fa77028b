# Commands that succeeded without doing what was asked (308 to 310)

Found by a model's reading of the `admin` and `cluster` commands and of snapshots, for breaches of one rule: success means that everything asked for was done.

| bug | what happened | cause | now |
| --- | --- | --- | --- |
| 308 | `admin` printed `acknowledged` and exited with 0 on a gateway's 504, a redirect, or any other program's JSON | It looked only for `error` | It needs `"acknowledged": true`, and follows no redirect |
| 308 | `admin resume 'ana b'` named `ana+b` | A path was escaped as a form is | It is escaped as a path |
| 309 | `cluster start --heap 4g` succeeded beside running nodes, which kept their heap. So did `--rebuild-after` | Only stopped nodes are started | It is refused, as is a change of `--security` |
| 310 | A restore with `include_global_state` succeeded from a snapshot that has none | An empty list of templates | 400 |
| 310 | `_cleanup?purge` freed nothing and said 200, while a deleted snapshot was being restored | The sweep yields to a restore in silence | It is refused, and names the index |

**Tests.** `AdminCommandTest` (5 of its 6 cases), `LauncherTest` and `SnapshotTest.whatCannotBeDoneIsRefused` failed before the fixes. The last stopped at its first check, so the purge's was not seen to fail.

**Read, and left.**
- A restore answered 200 with `not_restored` for an alias, view or template whose name was taken. Scripts read only the status, so it is now refused unless it has OpenSearch's `"partial": true`.
- `cluster start` exits with 0 if an index stays red, and prints the health. It promises that the nodes serve.
- `drain` only begins a drain, as its help says. `confirm-alone` is acknowledged by a node that was not waiting for it.
- An exclusion that matches no index is ignored in a snapshot or restore. That only adds an index.
