# Bug 53: CI checked less than it seemed to

Found by the outside check of f5f98ea.

**How it showed.** By reading. Each row is something that could have been broken with CI green.

| what was missing | fix |
| --- | --- |
| `--no-timing` also dropped "no query to a sound node fails" | `FailureRules` is judged in every run. `JudgeTest.aFailedQueryIsCaughtAlsoWhereTimesAreNotJudged` shows it, and `FaultCheckTest` requires that line in each report |
| every run had the cache off, though on is the default | `FaultCheckTest` has a fourth run, with it on |
| no planted bug ran | `CatchingPlantedBugsTest` plants six in CI. The other five need a race, so a run can miss them, and they stay behind `-Dcutline.check.planted=true` |
| tests skipped for want of psql, curl, free ports, git or a kind of fault | `Needs` fails such a test in CI, and `.ci/run` ends by listing what was skipped. Only a shallow clone still skips the tests of older builds |
| the check's analysts and its last reading had no timeout | they give up 30 s after `statement_timeout`, and the query counts as failed |
| `ShardPropertyTest` no longer stepped the clock back | it steps by -30 to 60 s, which passes the shard's limit on a step both ways, and its model follows |

`OlderBuildTest` now also opens the folders of f5f98ea, built from the history, after two of its three nodes were killed.

Two more faults of the tests came up on the way. A reproduction killed its nodes by pid alone, though a dead node's pid may have passed to another process. That may be what killed four nodes of
another run, and it now looks at the command line too. And the check's `stale-wiped-down` let an index be created after the old disk was copied. Such an index loses two replicas, which is beyond promise 5, and since
[bug 8a](08a-two-lost-disks.md) it rightly stays red, so the story now holds creations back for that while.

**Cost.** CI takes some minutes longer.

**Attacked.** Someone else read each change, and found none weaker. The six planted bugs were all caught in each of two runs on a very busy machine, which took 12 minutes each.
