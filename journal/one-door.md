# A request passes one door, once

## The problem

`Admission` admitted executions, but clients send requests. Planning came before it ([755](bugs/755-planning-before-the-door.md)), a request needed many tickets ([757](bugs/757-requests-refused-halfway.md)),
and a query that turned out long stopped counting where it had come in ([754](bugs/754-floods-from-many-teams.md)). Bulks counted only once they were sent ([758](bugs/758-floods-of-writes-on-fresh-nodes.md)).

## Queries

Each query still has a ticket of its own, so costs are learnt by shape as before. A session's `Entrance` remembers that its request has passed, and the later tickets begin at once, in the lane of the first.

| option, all but the last only reasoned | why not |
| --- | --- |
| Later queries wait at the head of their queue | A request that begins with a light query could leave any amount of heavy work there, which nothing may refuse. |
| One ticket for the request, with its whole cost | Twelve light panels would be one long query, and wait behind their team's reports. |
| One ticket that takes eight places | The number is not known while the first statement is planned, so a burst of 64 would run 512 queries. |
| Every Parse takes a ticket | A client that prepares in one round trip and runs in the next would wait twice, even for a cached plan. |
| **One place that is certain, and more only while they are free** | Chosen. Nothing runs beyond the window but one query for each request in hand. |

A pipeline such as `SELECT set_config(…)` and then a report would get the report in by the short lane. So a request that passed as light passes again for a query that is known to take over 200 ms of CPU. Only light work is lost if that is refused.

## One excuse in place of three: tried, and not kept

A late query gets past its window in three ways. `ColdStart` begins it beyond the window, `UsualLoad` begins it to wait for its turn, and an overdue one runs beyond the window.

The attempt deleted `ColdStart` and the meter of running queries. A node's first backlog and an outage counted as faults for 20 s, so that all late queries waited for their turn.
A shape that was under 10 s old had no usual rate, and was excused while its queue would drain in 12 s at the pace that it had kept. 64 of 67 tests of the door passed, all those of floods among them. One of the three failed for another reason.

| test | refused, in seed 0 | why |
| --- | --- | --- |
| `freshNodesAnswerTheirUsualLoad…` | 419, where none may be | A queue keeps no pace while its window narrows, or while short queries starve the long lane. A bearable backlog looked like 12 to 56 s. |
| `theBacklogOfAnOutage…` | 252 | It was taken for a flood, by reading because the stuck queries count as overrun when the others become overdue. |

Mending those needs the CPU of the backlog and the count of the stuck queries, which are most of `ColdStart`. That would be the same mechanism under another name, with its behaviour on real cold nodes untested, so it stays.

## Bulks

A bulk counts in its index's `WriteWindow` from the moment that it is not refused, before it is parsed. Beyond 16 bulks and the window it waits half a second for room. It is refused then only if a flood has been found meanwhile, so a burst is still taken whole.
