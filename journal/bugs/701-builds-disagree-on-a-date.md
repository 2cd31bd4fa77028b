# Two releases disagreed on whether a date fits, and replicas parted (701)

Found by a model's independent test of the operator's tools, with `builds_disagree_on_a_date_and_replicas_part.py`.

**How it showed.** A field had the format `yyyy-MM-dd HH:mm [z][zzzz]`. 09c368c4 refused `Japan Standard Time`, and 5ab525a0 took it. Each replica decides that as it applies an entry, so during an upgrade
they numbered all later writes differently. One node lacked 19 acknowledged documents and had 19 refused ones, with green health. A replay of 09c368c4's log by 5ab525a0 did the same.

**The cause.** [356](356-earlier-dates-differ-by-jdk.md) replaced the JDK's names by a table, and tried each choice of names until the text fitted. The JDK's parser never goes back: it reads `Japan` as a region, and fails on the rest.
The search also split `SystemV/EST5EDT` into two zones, an hour off.

**The fix.** Both behaviours are released, so neither can simply be put back. `ZoneNameMatching` has one for each wire level.

| an entry of level | reads names |
| --- | --- |
| up to 8 | greedily, as the JDK does. `GreedyZoneNames` steps through the pattern's brackets |
| 9 | by the search |
| 10, and any stored source | greedily, and by the search only if that fails. So all that was accepted still is |

From level 10 on an entry carries its level, so the next such change needs only a comparison. Entries of levels 8 and 9 have the same bytes. They are taken for the release from which the cluster came: the level in force,
and after `finish-upgrade` a mark in the data folder, which `salvage` reads too.

| option | why not |
| --- | --- |
| Go back to the JDK's reading, as the report suggested | A replay would then refuse what 5ab525a0 had acknowledged |
| Go by the level in force alone | A restart soon after `finish-upgrade` replays entries of level 8 at level 10 |
| Flush every group in `finish-upgrade` | A follower that lags gets such entries later still, and the command would take as long as the slowest flush |
| Compile each prefix of the pattern, and ask the JDK where a zone begins | Undoing a section that fails later takes exponential time |

**Tests.** `ZoneNameMatchingTest` holds the greedy reading against the JDK's parser, for every region and name in twelve patterns. `OneReadingTest` applies an entry at each level, and `DataFolderTest` keeps the mark.

**The cost.** Two or three bytes an entry. Nothing was timed.

From level 10 on [replicas are compared](../comparing-replicas.md), so one that parts from most voters in such a way is closed within seconds, and rebuilt from a snapshot.

## The rest

| what was left | fix | test |
| --- | --- | --- |
| A node that joined with an empty disk after `finish-upgrade` had no mark, and read the log from before as level 9 | Greetings carry the mark, and an empty folder takes it | `LevelFloorTest.anEmptyFolderLearns…`, `DataFolderTest.soDoesThat…` |
| Nothing was compared before `finish-upgrade`, which may be days away | The calls are `early`. A node of an earlier build refuses them, and counts as silent | `ConsistencyCheckTest.replicasAreComparedBefore…` |
| A restart forgot after which entry a replica had differed, and how often. Its blank was then filled at once, from the log | The mark on disk and the copies in `forgotten/` tell both. Each peer must have a checkpoint from as far as it had got at the restart. That is asked only once peers have answered | `ConsistencyCheckTest.aRestartForgets…`, and `DivergedReplicaTest`, which now kills that node |
| A crash between setting it aside and marking its blank did the same | A blank is marked whenever such a copy is there | `ReplicaLifeTest.aCrashAfterAnyStepOfARebuild…` |

**Left.** A cluster that runs 5ab525a0 at level 8 is taken for one of 09c368c4, since the two wrote the same bytes and read them differently. So that upgrade must be finished first. `replay_from_an_unfinished_upgrade_refuses_a_date.py` shows an only replica turn red.
No fix was built. The next thing to try is to let the notes in `refusals/` decide such an entry's replay.
