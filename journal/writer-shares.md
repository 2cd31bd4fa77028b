# A reload yields to dashboards

## The problem

Writes run on their own threads, outside the scheduler, and went before queries. At 09c368c4 a reload of 36,000 writes a second took the dashboards' p99 from 37 ms to 1,306.

## Where to hold it back

| option | what is wrong with it |
| --- | --- |
| Apply entries on the scheduler, as the writer's team | A log is applied in order, so the reload would hold up its group's other writers, and every query whose cut is beyond it. |
| Lower the system's priority of the threads that apply | The same, and on a machine that others keep busy they would starve. Not tried. It is the only option that takes a core back in the middle of a bulk. |
| Refuse bulks with 429 | Common clients do not retry by default, so reloads that worked would fail. |
| **Make a bulk wait before it is sent** | It cannot stop a bulk that is under way, and the wait must be short. |

`WriterShares` gives each team a fixed rate, and all that is beyond it one further rate, which is steered to keep the nodes 80% busy. It starts low, since one second at full speed spoils a p99 of half a minute.
A team's own rate goes to its smallest bulks first, so a feed passes its own team's reload.

**The signal is the operating system's count of CPU.** The scheduler's queue does not show writes: a query gets its core at once, and then runs slowly. For the same reason the process's CPU less the scheduler's is no measure of writes, since tasks are charged for the time that they hold a core.
So a share is a number of writes, and not of CPU. That is crude: a write costs about 40 µs on three replicas here, and more in a large index.

## Measured

`steady_p99.py`, with three nodes of one core and the clients all on three cores of a busy machine, 300,000 orders, and phases of 20 s. Each cell is one run. The machine's speed drifted by a third between the rows.

| build | six clients, bulks of 2,000: writes a second | p99, quiet and beside it | 64 clients on one shard | p99 |
| --- | ---: | --- | ---: | --- |
| without it | 39,700 | 28, **2,602**; 25 panels refused | 34,000 | 18, **599** |
| each reading by itself, waits of up to 4 s | 6,800 | 42, 88 | 9,600 | 37, 99 |
| **a mean of 0.8 s, waits of up to 2 s** | 8,600 and 8,800 | 38, 109; 53, 153 | 17,100 | 32, 155 |

No panel was refused or wrong in the last two rows, and the feed's bulks took at most 0.4 s, where beside the hot shard they had taken 0.9 to 1.7.

**Both targets are missed here.** p99 was to double at most, and rose 2.9 and 4.8 times. The reload was to get most of the idle cores, and got under half. One bulk keeps all three cores busy for tens of milliseconds, whatever the rate. On one node of three cores it was no better: 21,000 writes a second, and a p99 of 37 ms for 11, with pauses of the JVM of up to 39.

The second row is kinder to the dashboards, but a wait of 4 s would break the check of promise 9, which allows a flood 4 s in all. With 2 s, 64 clients get 16,000 writes a second through whatever the cores say.

## Not done

- It adds to the places that hold up a write, and retires none. [An earlier trial](write-gate.md#ten-minutes-and-what-else-can-go) found that neither the window nor `WritePace` can go, and this refuses nothing, so it replaces neither.
- `load` is an ordinary writer, since nodes of 09c368c4 would refuse a parameter that marked it. Rebuilds and restores of snapshots keep to their own limits.
- A body that is applied in slices waits once, before the first.
