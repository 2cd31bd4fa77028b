# Wire levels that the encoder keeps

**The problem.** Every upgrade stopped every node. 2b570f3 had [wire levels](rolling-upgrade.md), which were left out while formats still moved. Read against today's code, they had these holes:

| in 2b570f3 | what could happen | now |
| --- | --- | --- |
| Three callers asked whether a value fits the level | An entry of an index's log, a reply or a file went out unchecked | The encoder itself refuses, for every caller |
| Folders had a version of their own | The first start shut the earlier build out, or a new tag was stored under an old format | A folder's format is the level in force |
| A skippable field had no level | In a log, replicas that skip it differ from the others | It has one, and is left out below it |
| The leader raised the level on each node's last heartbeat | A node could go back in between, and then meet an entry that it cannot read | Every member first stamps its folder |
| It did so as soon as the last node started | No way back, just when the new build first runs everywhere | An operator's command raises it |
| The level was in the metadata | A loss of the metadata could lower it, and a node could get new bytes before the state that allows them | Each folder keeps it, and each call and reply carries it |
| Only the metadata's leader refused an older node | It could still vote and be called | The transport refuses it, also on open connections |
| Any commit could add to the current level | Two builds of one level could differ | `bin/schema` wants a new level, unless told `--amend` |

**Why three steps.** A node that is sent something new may have to encode it again, to relay or store it. So it must have the level first, which the frame's header ensures. And it must have it after a crash, which the stamp ensures, with no disk in the path of a call.
If the command is cut short, some folders are stamped, and the first of those nodes to restart puts the level in force. So before any is stamped, all are barred to older builds.
We first thought it enough that all had the build, [but a node could still go back](bugs/223-half-finished-upgrade.md).

**10d010e9 is level 6,** though it knows of no levels. It ignores the byte after the first frame, which names the caller's newest level. Level 6 goes unsaid in frames, and its own check of formats refuses a folder of level 7.

**Options that were settled by argument.**

| option | why not |
| --- | --- |
| A level for each connection | Entries and relayed requests are encoded once for many readers, some of which are away. |
| Raise the level on reading something new | A greeting or a snapshot from another cluster would raise it. |
| Move a plan's unreadable steps to the coordinator, as 2b570f3 did | No step needs it yet. A planner that gains one asks `WireLevel.allows`. |
| Let `OLDEST` rise without a full stop | An empty folder of a build that is too new could not be told from one of a cluster that has risen. |

**A build that is too new.** By its code, 10d010e9 stamps a folder even if its peers are of ba9da66c and refuse it, which leaves no way back. A node on an unstamped folder now opens nothing while a seed refuses its version, unless it has met a peer of its own build.

**What was run.** `repro/checks/rolling_upgrade.py`: four nodes on three cores, about 100 writes and 14 queries a second, with losses of power, kills and a way back. Each seed had one whole run.
The last two force the join index, and the last three also cut `finish-upgrade` short. No answer was wrong, no write was lost, and no query to a sound node failed.

| seed | from, to | writes, answers | longest stall of writes, oldest cut | verdict |
| --- | --- | --- | --- | --- |
| 1 | 10d010e9, b242aa46 | 36,170, 5,001 | 1.0 s, 2.5 s | ok |
| 2 | e4ffec7f, and that with a made-up level 8, which has new fields in both logs and the roster | 40,712, 5,669 | 1.8 s, 2.4 s | ok |
| 3 | 10d010e9, d02d2101 | 46,862, 6,526 | 2.4 s, 3.4 s | ok |
| 4 | 10d010e9, 16c5704d | 49,787, 6,930 | 3.5 s, 4.0 s | **P4**: between faults, cuts were 1.68 s old at p99, and 1.5 is promised |

Seed 4's old cuts lie in two spells of under a second, when every node had the new build. Other work had come onto the same cores: the median query took 100 to 578 ms in that half of the run, and 21 to 62 near its start and end.
So starvation is the likely cause, but that was not shown. A node of b242aa46 beside two of ba9da66c was tried by hand: it said why it waits, no file changed, and ba9da66c opened the folder again.

**A wrong start.** Seed 1 was first begun from b6c57f5b by mistake, with the clients for features too, and was stopped unjudged. That commit has the wire version of 10d010e9 and another `ScanSpec`, so scans between them failed: the last hole in the first table.
Those clients also filled the three cores, and have been left out since.

**Cost.** A call grows by five bytes and a reply by four, and each record and constant costs one more comparison. That was not timed.

**Limits.** A forgotten `finish-upgrade` leaves the new features off. Above 16 nodes a relay of 10d010e9 drops `max_wire_level`, so upgraded nodes below it show 6 until it is upgraded too.
The schema sees shapes and not meanings, and nothing inside segments or a `byte[]`.
