# One round to the selective side for each cut

## The problem

On [48 machines](the-whole-by-classes.md) three joins in four first asked sixteen sets of suppliers' replicas which [classes](class-sets.md) pass their filter. Each worked for half a millisecond, and the join waited 13 ms for the last.
At 300 joins a second that is about 3,500 calls a second, for ten different states of the suppliers.

## Options

Calls are for that load, by arithmetic. Only the last option was built.

| option | calls a second | a join waits for | why not |
| --- | ---: | --- | --- |
| as it was | 3,500 | the last of 16 | |
| Each coordinator follows the origin to every cut | 7,700 | mostly nothing | A coordinator has fewer joins than there are cuts |
| The base is the cut, and workers catch up by themselves | 7,700 | the last of 16 workers, each of which waits for the last of 16 | It only moves the round |
| The scan is sent with the filter's codes, and the changed keys follow | 7,000 | one round and a half | No call is saved, and a worker holds a request open |
| The coordinator reads its own `ClassFollower`'s log | as the second | | That log is a second behind, and lacks the rows without a key, which a set's size counts |
| One node follows the origin, and every coordinator follows that node | 640 | mostly nothing | The best wait, but it needs a log and counts on each coordinator, with a start, a catching up and a burst of their own. It costs the same with no joins to speak of |
| **One node fetches a summary of each cut, and tries each query's filter on it** | **380** | one call, and in a cut's first 13 ms the round too | |

The last keeps nothing from one cut to the next that an answer rests on. So there is no log to fall behind, and any node can take over in the time of one round.

## How it works

A `ClassSummary` is what an origin's node had already worked out for a cut and shared among its queries: each column's values, the rows that changed since the bases, and a count for each class. It has no literal.
The `SummaryHolder` merges the nodes' summaries, and runs the same `ClassSelector` on them as an origin does. So workers get the set that they got before, and know nothing of this. A summary is named by the
origin's history and all its sequence numbers, and is dropped after a second.

| choice | why |
| --- | --- |
| The first question at a cut fetches it, and no timer does | A cluster without joins pays nothing. Fetching as soon as a cut is known would spare one join in twenty a part of its wait |
| One summary has the columns of all the shapes of the last ten seconds | With one for each shape, `top` would wait for the round in a third of its joins |
| It is fetched by an ordinary scan, with a skippable field | Hedges, relays, cold replicas and the check for misfits come with that. An earlier build skips the field and selects from no shard, so this works before `finish-upgrade` |
| The holder is one of the origin's nodes, by rendezvous hashing, and there is one for each 64 nodes | Coordinators agree with no message. Two more stand in while it is suspect, overloaded or newly back |
| A failed call only leads to a probe | An earlier build refuses the call just as a broken connection fails it, and would have been put on probation for that. At first it led to nothing, and a dead holder that no scan went to was asked for ever: 5 of 14 runs of its test failed |
| Only kinds of join whose classes workers have taken use it | Others would add their columns to every summary. So would a column of over 1,024 values, which is left out |
| A kind that thrice finds no summary to share goes to the origins for up to 2 s | A lone join pays one more call and gains nothing |
| Only origins on four sets or more | With two, a coordinator makes one remote call either way |
| An origin keeps the changed keys that it last spelled | Each is in some twenty summaries, and costs two checked blocks of a file to read |

Whenever there is no answer, or the holder has waited half a second for its summary, the join asks the origins as before.

## What it gains

[`SummaryBenchmark`](../exec/src/test/java/io/cutline/exec/coordinator/SummaryBenchmark.java) has sixteen engines in one process on four cores, with 160,000 suppliers, 1,000 changes and ten cuts a second. Every answer was checked, and right.
It was run once, with the rates `30 100 200 200 200 200 200 20 3`, in alternate turns of 10 s. The first four pairs were still compiling, and favoured the holder by more. Calls include the workers' polls, about 240 a second.

| joins a second | | calls a join | replies, kB a join | cores | p50, ms | p99, ms |
| ---: | --- | ---: | ---: | --- | --- | --- |
| 200 | origins | 31.2 | 14.2 to 14.4 | 2.82, 2.81, 2.83 | 6.9, 7.3, 7.1 | 222, 190, 296 |
| 200 | holder | **17.9** | 12.4 to 13.1 | **2.58, 2.60, 2.45** | 6.0, 6.5, 5.4 | 130, 243, 131 |
| 20 | origins | 42.2 | 55 | 0.90 | 6.0 | 23 |
| 20 | holder | 36.2 | 103 | 1.08 | 8.1 | 40 |
| 3 | origins | | | 0.70 | 7.1 | 12 |
| 3 | holder | | | 0.79 | 10.5 | 24 |

At 200 a second 95% of the holder's answers came from a summary that another query had caused to be fetched. A call there takes no time on the way and no system call, so this shows the counts, and little of what a round costs on real machines.

**With about as many joins as cuts, or fewer, it costs 2 to 3 ms a join.** The pause after three unshared summaries hardly helps there, since each of sixteen coordinators asks less often than once in 2 s.

Twelve processes on four cores were too many to time: they took 2.4 cores with nothing to do.

## Tests

`ClassAgreementTest` holds sets from merged summaries against a plain loop, with the same lagging, restarting and renumbering replicas as the others. `ClassJoinTest` runs every shape through a holder, and kills, silences and refuses one.

The fault check ran on four nodes with a holder forced, through two kills, two pauses, a partition and an old disk. Its 5,556 joins were right, and a quarter had used a holder. Four cores were too few for it: 8% of the queries were refused as overload, and 9% in a shorter run of the same seed with no holder.

On more cores, 8563813e kept every promise that was judged: on four nodes with a holder forced (seed 74, four faults), and on twelve with no knob (seed 73, six faults). We did not count how many of those joins used a holder.

Three nodes that 5ab525a0 had loaded answered rightly with two of them on this build, by the old round. With all three, and the upgrade unfinished, they used a holder.

## A holder on a slow machine

On [the whole](the-whole-in-turn.md), the holder's machine had over half its time stolen in one run. The step that had taken 3.6 ms then took 11.8, where the old round took 7.5, and nine joins in ten waited for that one node.
A holder whose [pace](uneven-twins.md) is over twice its siblings' now gives way to its stand-in. `ClassJoinTest.anotherHolderStandsInForOneOnASlowMachine` failed without that.

## What is left

- `search` and `idle`, a tenth of the joins, go by numbers and still ask every set.
- The call to the holder is a round trip. The sixth option would end that.
- The [replay among a thousand nodes](thousand-replayed.md) knows no holder.
