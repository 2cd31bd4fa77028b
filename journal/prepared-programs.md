# Prepared plans and programs

## The problem

A light join spent most of its CPU outside its rows. On `standard`, half of the query threads' time was in kernels, and on `helpdesk` a quarter.
The rest had no one large part:

| part | share on `standard` |
| --- | --- |
| waking threads, and sockets | 13% |
| encoding and decoding | 7.5% |
| setting up tasks | 6% |
| planning and sampling | 5% |
| operators, and the coordinator | 9% |

Streams, in all of these, took 8 to 10%.

## What was built

**A plan is kept with its parameters open.** `PreparedPlans` knows a statement by its logical plan, which the session already keeps by shape, also for inline
literals and HTTP. The session makes another when a mapping, alias, view or zone changes, and checks rights on each run. So no second list of what a plan rests on can fall out of step.

Each run still samples the scans that have parameters, and a plan is kept for each rounding of their sizes to powers of two. Skipping the samples would save 1.6%, and would let one
set of constants choose a ruinous plan for another.

**A fragment travels as a `Program`'s name and the run's constants and keys.** The name is the program's own encoding, a few hundred bytes. A short id would need a registry on each
worker, a reply for "unknown", and a rule for restarts. With the encoding as its name, a worker that has forgotten a program decodes it again. Relays pass a call on unopened.

**A brief statement runs on its connection's thread**, after eight brief runs. It still takes a core from the scheduler. If it turns out to have many rows, it starts over on a thread of its own, unless its first row was long in coming: [that ran a sort twice](bugs/510-a-sort-ran-twice.md).

**Readers and cursors are derived once for each cut**, in `CutReaders` and `StartCursors`. [Guests](guests.md) save the call for the small side.

## Measurements

Two nodes without replicas shared four cores of a busy machine, with no writes. Runs alternated between 5e5e9305 and 56e3d604. CPU is that of the query threads.

| | CPU-ms a join | joins a second | switches a join |
| --- | --- | --- | --- |
| `standard`, full | 4.66 to 3.98 | 746 to 856 | 16.7 to 14.9 |
| `standard`, 200 a second | 5.87 to 5.17 | | |
| `helpdesk` at a quarter, full | 2.70 to 2.06 | 1,113 to 1,436 | |
| `helpdesk` at a quarter, 200 a second | 3.64 to 2.92 | | 20.0 to 17.8 |

Before the change, those two clusters differed by 5 to 8%, so the gain on `standard` is between 7 and 15%. Planning fell from 3.0% to 0.8%.
The aims were 5,000 joins a second on the reference set-up and 0.4 CPU-ms for a further call. Neither was measured.

`JoinCostTest` holds a join to its calls, its hand-overs between threads and the bytes that it allocates.

## Tried and dropped

- Calls through interfaces spend 8 to 10% in the JVM's stubs. Compact object headers were suspected, but the share was the same without them.
- A core that ended a light task preferred a waiting one of the same shape. At saturation a join cost 3.29 CPU-ms with that and 3.34 without, in one process, where runs differed by 0.2.
- A thread that ended a task went straight on to the next, so that no carrier was woken. That gave 3.45 against 3.57 CPU-ms and 11.7 against 12.1 switches, where runs differed by 0.35.

## What is left

With the layout by classes, a join on `standard` cost 3.3 CPU-ms at saturation. Kernels were still half of that, and finding the keys' members in the join index about 7%. Threads and sockets took 15%, and codecs 9%.
With literals inline it cost 3.5, and plans were reused as often, as they were over HTTP.

## Not tried

Keeping a bound scanner for each cut, answering a light scan on the network's thread, generated codecs for the records that remain, and one timer for all of a query's calls.
