# One gate for writes

## The problem

Eleven mechanisms could hold up or refuse a write, and thirteen bounds on memory lay outside the pool. Two faults were blamed on that:
a long flood was served at two thirds of the measured rate, and [one large document stalled its group](bugs/one-large-document-stalls-its-group.md) for 11 s.
The plan was to price a write once, before it is logged, and to delete the rest. **We built the gate, and could delete none of the others.**

## The gate

A wide document used to wait for room after it was logged, where everything behind it had to wait too. Its leader's `WriteGate` now reserves the room first.
Small writes pass it meanwhile, and after 15 s it gets 429. It used to get 503 after 20 s, and might yet be applied.

It asks in the same queue as logged entries (`WideShare`), with two differences:

- A reservation holds up no logged entry. Its own replication may need the followers to apply earlier ones, so two leaders would otherwise wait for each other.
- All of a node's reservations together get one index's turns. So a node takes on new documents no faster than it works off those of other leaders.

With `wider many-indices`, the slowest small write took 0.8 s, where it had taken 10.8. `wide_texts_hold_up_other_writes.py` saved 21 of 25 texts, and its slowest ordinary write took 0.3 s.
Each is one run on four busy cores. `GroupCopyTest` and `WideShareTest` have the cases.

## Why the others stay

| | |
| --- | --- |
| `Turns`, and `WideShare` on followers | A follower that catches up, or a node that replays its log, has writes that no gate can take back, and its heap may be smaller than the leader's. |
| `WritePace` | The same holds for the pace of flushes. At the gate it would need each follower to report its memtables, and would then be the same pause in another place. With it switched off, the flood below was served at 80% and stalled for 12.3 s. |
| `WriteWindow`, `WaitingRoom`, `BulkRoom` | They refuse on the node that took the bulk. [A leader's refusal comes too late](write-floods.md): the bulk has been parsed and sent, and its other parts are applied. |
| `Lobby`, `Budget` | They bound connections and bodies, before anybody knows that a request is a write. |
| `Proposals`, `ApplyBacklog` | They bound Raft's queues, for the metadata too. |

## The flood

The two thirds were measured against the rate of the first 14 s, before flushes and merges had come due. `long_flood.py` measures against a rate that lasts, on a million documents.

| cores for three nodes and the client | lasting writes a second | served of four times that | longest stall | flood |
| --- | ---: | ---: | ---: | ---: |
| four, busy | 42,800 | 95% | 0.8 s | 60 s |
| five, quiet | 80,000 | 100% | 0.2 s | 150 s |
| four, of a machine whose load average rose from 185 to 234 | 56,400 | **80%** | 0.3 s | 30 s |

The last run misses the aim of 90%. Refusals and the client take from the same cores, and the machine may have slowed between the two phases. We did not tell those apart.

`flood_stalls_on_flushes.py`, which is unchanged, passed in its one run. No throttle was tuned for this. Less is paid after the acknowledgement, since [checkpoints are rarer](checkpoints.md)
and dead rows are not flushed. We did not run the new script on the old build, nor for ten minutes.

## Memory

Every turn is now charged to the pool in full, and a job for which the pool has no room runs alone in its lane. The logs' caches, the kept results and short SQL messages keep their fixed budgets,
as parts of a child (`ChildPool.part`), so others have that much less. A large scan request is charged while it waits for a core. The chain of changes, and its bound, are gone.

**That broke something.** With more charged, the allowance for HTTP requests shrank beneath four bodies of 15 MB, and 18 small requests got 429. Large ones could always have done that.
Requests and writes of up to 1 MB now have a reserve, of a quarter of their guarantee (`BudgetTest`).

The cost is that caches and queries have up to a fifth of the pool less on a node with many busy groups and a small heap.

**Left outside:** what connections have read and their threads have yet to take, which is mostly Netty's native memory and has its own limits. The charges are estimates, and the one job of each lane may overrun the pool.

## Ten minutes, and what else can go

Flushes had become much cheaper, so we asked again whether the gate alone would do. These are all the runs, of cf0c4b70, with three nodes and the client on three cores of a machine whose load average was 80 to 230.
*Texts* is `long_flood.py` with 100 of 200,000 words in each document, 60,000 documents, and bulks of 100.

| documents | switched off | phases, s | lasting writes a second | offered, times that | served | longest stall |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| short | nothing | 240, **600** | 55,200 | 4.0 | 145% | 0.4 s |
| short | the window | 70, 60 | 44,300 | 1.4 | 138% | 0.6 s |
| short | `WritePace` | 70, 60 | 50,600 | 4.0 | 105% | 0.3 s |
| texts | `WritePace` | 40, 45 | 7,700 | 2.1 | **32%** | **37 s**, and 600 bulks failed |
| texts | nothing | 40, 45 | 7,300 | 4.0 | **49%** | 0.3 s |
| texts | nothing | 140, 60 | 7,000 | 4.0 | 101% | 0.9 s |

**The long flood passes, but 145% shows that the script's first phase did not find the highest rate.** The machine's speed drifts, and more clients share more entries. We did not tell those apart.

**Neither throttle can go.** Without the window hardly anything was refused: all 600 clients waited, for about 5 s each by Little's law, since their bulks fit in the gate's 64 MB.
The third row nearly had us delete `WritePace`, but it acts only where flushes fall behind, as those of texts do.

**The 49% is unexplained.** Those nodes were under a minute old, with a core each. We guessed that so short a first phase had overstated the rate, but the longer one found the same rate. So cold nodes are the likelier cause, and bug 43 stays open.

`WaitingRoom` and the rules that `Documents` held are now one class, `WriteDoor`, which decides as they did. What connections have read ahead is now a child of the pool, `connections`. Like `logs` it has fixed budgets in the slack,
so that a stranger's connections shrink nobody's allowance.
