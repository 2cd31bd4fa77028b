# A flood from many teams piled up behind the door (754)

**Who found it.** A model's independent test of floods, at 5ab525a0.

**How it showed.** One join from 14 teams, at three times the capacity, was served at under half of it, and the answers' p99 was 19 s.

**The causes, and their fixes.**

| cause | fix |
| --- | --- |
| A query that had run for 250 ms moved to the long lane whatever that held, and so freed its short place. Its shape's mean stayed short, and tasks that have turned heavy report no light delay. | While a team's long lane is full and has several such queries, more of their shapes wait in that lane, also those that were waiting already. Not beside a fault, which makes all queries slow. |
| Each team rested at the whole window of a team that is alone. | Busy teams share the resting windows, down to 8 short queries each. |
| One team's pile was taken for an outage, and `ColdStart` let more in. | It is an outage only if no team has heard of a queue. |
| Beside a crowd, each team's light work weighed 37 times its share. A task that had turned heavy then waited up to 3 s for a slice. | Light work loses that weight once all of it together has had three times as much as heavy work, and half a second more. |

**Measured** by `flood_from_several_teams_piles_up.py`, one run each, on a machine whose other cores were busy. It allows 8 and 4 s.

| build | served, of the capacity | p99 of the answers, s | with the refusals |
| --- | --- | --- | --- |
| 5ab525a0, by the finder | 44% | 19 | 11.8 in another run |
| the first three fixes | 58% | 7.0 | **4.1** |
| all four | 77% | 4.7 | 3.7 |
| all four, untrained and for 20 s | 86% | 3.9 | 3.2 |

**What did not help.** Letting the heavy delay narrow the short window after a move changed nothing in simulation: the least window alone lets too many through. Going by the team's own moved queries alone did nothing for a flood of 30 shapes.

**Tests.** `TeamSharesTest.aFloodWhoseQueriesTurnOutLong…`, whose floods had a p99 of 9 to 47 s before, and `RunQueueTest.manyTeamsWithLightWork…`. The first also holds heavy queries that look like a light one, a part of K48.

**The cost.** Light queries wait in the long lane while heavy ones of the same shape overrun it. Beside many busy teams a burst of over 8 queries waits for its window to open.

**Left.** The margin is thin, and the rate is under the 85% that is aimed at. A node runs at least one query for each team, and the collector took a fifth of the cores. A simulated flood of 30 shapes, each both light and heavy, still has a p99 of 7 to 13 s.
