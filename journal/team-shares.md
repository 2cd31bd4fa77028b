# A share of the cores for each team

## The problem

[The scheduler and the door](scheduler.md) knew a query's cost, and not whose it was. At 09c368c4, twelve analysts who each repeated a query of 1 s, under the strictest limit there is, got 18 of 25 runs of a 257 ms panel refused. An important query need not be light.

## On workers

`RunQueue` gives the next core to the team that has had the least CPU for its share. Within a team it is the feedback queue that it was, so a cluster with one team runs as before.

| option | what is wrong with it |
| --- | --- |
| Teams take turns only within the heavy levels | Each page of a heavy scan is a new task, and starts light. And a flood of light queries would starve every other team's reports. |
| Strictly by team | Beside 24 users with their own logins, light dashboards would get a twenty-fifth of the cores by default, where before they went first. |
| **By team, with savings, a loan for light work, and more weight for light work beside a crowd** | Three rules where there was one. |

A team saves up 200 ms of the whole node, and light work may borrow 100 more. A thread that ranks well above those that are running does not wait for their slices to end, as light work never did for heavy.

## At the door

The study proposed one window with a queue for each team, which charges expected costs. That would have been a second account of CPU, on each coordinator, beside the workers' true one.
Instead **each team has its own windows, steered by how long its own tasks wait**. A team within its share does not wait on workers, so its windows stay open. The door needs to know no shares, but to divide the least windows.

## Simulated

Six nodes of four cores (`TeamSharesTest`), ten seeds. Panels of 12, 50 and 260 ms take a third of the cores.

| beside them | panels refused | p99, times the quiet one | of 16 idle cores, the others get |
| --- | ---: | ---: | ---: |
| 64 clients with queries of 2 s, all one team with the panels (one seed) | 161 of 4,179 | 11 | |
| the same as another team | 0 | 1.02 to 1.11 | 16 to 18 |
| 24 or 300 users, with a share of 100 for the panels | 0 | 1.02 to 1.10 | 13 to 17 |

Answers are counted by the mean cost of their kind, so the last column can pass 16. Shares of 3 to 1 gave 2.9 to 3.3 to 1, whether the two teams' queries took 20 ms or 1 s.

### Wrong guesses

1. **Workers alone decide the shares.** They do only where a team has a task waiting. With a target of 2 ms for heavy work, its window left workers without one, and 3 to 1 came out as 2.5 and 3.8. Beside other teams the target is now up to 16 ms more.
2. **Replicas can be chosen as before.** They were chosen by all open work, which was mostly the analysts'. So the panels all went to whichever node had least of that, and passed their share there: p99 rose 3.5 to 6.6 times. `Peer` now keeps open work and delays for each team.
3. **A crowd is the teams that are on a worker now.** Heavy queries go from worker to worker, and their teams save up on each meanwhile. Light panels had 106 refusals. Counting the last 10 s left 10, and a weight of three times the crowd none.
4. **A team saves up whenever it uses less than its share.** Alone on a node it set the pace of virtual time, and so saved nothing. Each newcomer then spent its own savings first, and the panels' p99 was 1 s. Idle cores now move virtual time on.
5. **32 teams at a door.** Each may always run one query, so a flood under 2,000 names had a p99 of 5.8 s. With 16 it is 3.4 s.

**Not mended:** a thousand clients that begin an unknown heavy query in the same instant get hundreds admitted, as before. The panels are unharmed, but none of those queries ends for 25 s.

## On real processes

`steady_p99.py analysts`, with three nodes of one core and the clients all on three cores of a busy machine. 64 clients of another team got 76 to 87% of the idle cores, and no panel was refused.
**But p99 rose 4.5 to 8.9 times, where it was to double at most:** from 33 to 298 ms before guesses 2 to 4 were mended, and then from 39 to 282 on the analysts' first queries and from 30 to 137 on later ones. The median went from 7 to 19 ms.
On one node of three cores it went from 10 to 130 ms, and then from 13 to 52. The JVM's longest pauses were 59 and 46 ms in those phases, against 11 to 17 without the analysts. So **the collector, whose pauses no share divides, is probably most of what is left.** Heavy queries would have to allocate less.

The fault check kept every promise that it judged through a kill and a pause (seed 6101, without its timing). Its flood of queries could not be staged on those cores, with this build or with 09c368c4: none of its queries ended in time. So floods were only simulated.

## On nine cores, at a higher rate

[One run](../results/steady-p99.txt) of 480e5da1, with three nodes and the clients on nine cores. A third of capacity was then 800 panels a second. No panel failed or was wrong, and **four of the five p99s missed their bound of twice the quiet one.**

| beside | p99, quiet and beside it, in ms | idle cores that the others got |
| --- | --- | ---: |
| 64 analysts | 6, **265** | 85% |
| a reload, at 71,000 writes a second | 6, **613** | 53% |
| a hot shard | 13, **63** | 46% |
| a paused node, at 70% | 54, **140** | |
| a killed node, at 70% | 204, 91 | |

The last row shows nothing, since its quiet phase was already slow. The panels come from one Python process on the nodes' cores, so part of each rise may be the client's own backlog. We did not part the two.

## No waiting out a fault

For two minutes after a fault a query could take its cut, wait 6 s or more for its turn, and not be refused ([bug 59](bugs/59-returning-node-near-capacity.md#waiting-out-a-fault), last at 5e5e9305). That kept promise 6 for loads that the remaining nodes could not bear, by breaking promise 9, and it kept a flood beside a fault waiting too.
`UsualLoad`, a ticket's turn and a lane's overrun are deleted. In `RecoveryBacklogTest`, nodes that are slowed 1.6 times for 20 s refuse nothing at 55% of their usual capacity. At 80% they refuse the excess within 2 s, and p99 stays under 3 s, where answers took up to 9.
So a cluster that runs above what it can bear without a node now gets refusals when it loses one.

**The cost.** The simulated case that must refuse nothing went from 80% of capacity to 55%. `returning_node_slows_the_others.py slowed` had 246 failures before that exception and none with it, so it is again listed as expected to fail. It was not run again.

## The exception came back

Without it the fault check broke promise 6. With turned knobs, three cold nodes on four cores, and a kill at 3.6 s, 41 of 3,384 queries to sound nodes were refused. The check stays as it is, so `UsualLoad` is restored, with its tests at their former loads. It is one for all teams.
It can go once a cluster at such a load has the cores to spare. Removing it only moves the broken promise from 9 to 6.
