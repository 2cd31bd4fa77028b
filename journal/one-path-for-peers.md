# No cluster below wire level 8

**The problem.** 09c368c4 could share a cluster with builds of levels 6 and 7. For them it kept 19 checks of the level, in the write path, the metadata and restores. Each was a second path through a hard protocol, and on each a known loss
stayed open, such as a failed write that lands late. No new node can mend what an old peer does. And no test opened a folder that a build of formats 5 to 7 had written.

**What we do.** A node takes part only from level 8 on (`WireLevel.LEAST_SHARED`). Below that it only greets its peers, and stores nothing, so the earlier build can have the folder back. `LevelFloor` ends the wait in two ways:

| the node finds | it |
| --- | --- |
| a peer of its cluster at level 8 or more | takes that level, as an old disk always has |
| most voters on this build, and no earlier one: every seed answers with this one, or none has been heard for 10 s | puts level 8 in force by itself. That is the full stop |
| an earlier build below level 8 | waits, refuses its calls, and says in its log and in health to run `finish-upgrade` on 09c368c4 |

After a full stop the level is 8 and not 9, so 09c368c4 can still be gone back to. The paths were deleted in d78a7c4d.

**Options that were settled by argument.**

| option | why not |
| --- | --- |
| Raise `OLDEST` | A build that names no level would pass for level 8, and the marks of a half-finished upgrade would be misread |
| Start every process at level 8 | Our first plan. One greeting would then raise a cluster of 09c368c4 that is still at 7, and shut out its older members. An empty folder would be stamped 8, and do the same under 09c368c4 |
| Refuse to start on an earlier folder | Formats 4 to 7 would open only by way of 09c368c4 |
| Another version of the transport while a node waits | An empty or an old disk could not join nodes of 09c368c4 that are at level 8 |
| Exit in place of waiting | A full stop that is done node by node would need each started twice |

A greeting gained `newestLevel`, to tell a waiting node of this build from an earlier build at the same level. It has no `@Since`, since it is needed at the lowest level. No log holds it, and older builds skip it.
The `@Since(7)` and `@Since(8)` marks stay. They are no second path, and they make the encoder refuse if a waiting node ever tried to store something.

**A wrong guess (372).** At first 10 s of silence alone counted as a full stop, so that a cluster's last folder would open for `accept-metadata-loss`. We took the harm for that of a partition.
A model's independent test cut off one node for 25 s as it was upgraded. It stamped its folder, raised a node of 09c368c4 on its return, and so shut out the third: no write was lost, but none was taken either.
Now most of the metadata's voters must have answered, or an operator must run `confirm-alone`.

## The saved folders

`acceptance/src/test/resources/stored` has, for each of six builds, three secured nodes that were restarted once and then killed with writes in their logs. Beside them are the build's backup, its snapshot and its own answers, 2 MB in all.
`StoredFormatsTest` opens each, compares every row and document on every node, finishes the upgrade, restarts, and compares again. It replaced `OlderBuildTest`, which compiled three old commits.
That also had old builds refuse this one. Those checks are now `earlier_build_opens_a_later_folder.py`, and the bytes of the refusal are in `NettyTransportTest`.

- An only replica opens only at its last address. So each format has addresses of its own on loopback, and the test needs no override. Format 8 also knows its machine, so on another the test runs `accept-data-loss` for that index.
- Every folder opened whole at the first try. The backups of formats 5 to 7 did not: they showed [bug 257](bugs/257-restore-moves-earlier-dates.md).
- Two saved answers were wrong to ask for. c8af770 showed a late field only in later documents, and the backups of 17db488a had no tombstones.

**Tests.** `LevelFloorTest`, `UpgradeTest`, and with real builds `node_joins_below_level_8.py`. `rolling_upgrade.py` takes 09c368c4 to this build under load, in about five minutes on three cores.
