# Recovery under load

## The problem

In one run near capacity, on a shared machine, a cluster with one wiped node was still yellow after 4.5 minutes, with full collections and lost leaderships. The aim is green within
2 minutes at 80% of the highest join rate beside 20,000 writes/s, with no election among the others and no pause over 200 ms.

## We could not reproduce it

All runs are of `standard` on six nodes, once each, with answers not checked. The highest rate with p99 under 100 ms was 1,350 joins/s on the six machines.

| | joins/s offered | green after | pauses |
| --- | --- | --- | --- |
| before, six machines of 4 cores | 1,080 | 46 s | none over 100 ms |
| the same | 1,600 | 40 s | none over 100 ms |
| the same, and the wiped node has 2 GB of heap, not 3 | 2,100 | 45 s | none over 100 ms |
| **after**, six machines | 1,080 | 41 s | none over 40 ms |
| before, six nodes and the generator on one machine of 8 cores, far over capacity | 300 | 111 s | 175 over 200 ms, none full |
| **after**, the same | 300 | 90 s | 98 over 200 ms, none full |

Health was polled every 3 s, so the six machines show no gain. The logs had no takeover, and hand-overs only back to the wiped node; we did not count elections otherwise.

Recovery's time follows the CPU that the wiped node gets, and on a machine of its own it gets enough even in an overload. We gave it no reserved share: queries are now held to as many threads
as there are cores, and recovery's threads run beside those. The "after" builds have that change too. Full collections appeared only in [a flood of writes](write-floods.md), on a node
whose replicas lagged. A replica that catches up is in the same state, so that is our best guess at the cause.

## What we changed

- **A replica that catches up is sent no more than it can apply** ([write-floods.md](write-floods.md#followers)).
- **A snapshot's small files travel together,** a megabyte a call. A group's 1,200 files took a round trip each. They are now also synced eight at a time.
- The sender logs how long sending and installing took. A group's 230 MB took about 12 s to send and 14 s to install, or 29 and 19 on the overloaded machine.
- The rate limit, whose setter nothing called, is the setting `cutline.recovery_rate`.

## A deadlock in Ratis

`DamageTest` failed once: a replica could not be reopened, as its folder was still locked. Forty repeats passed, so we read Ratis 3.3.0. Its log, as it closes, holds its write lock and waits for
the thread that evicts from its cache, which may be waiting for that lock. Eviction is due just after a log file is finished or read back. Installing a snapshot closes the log too, so this
could leave a replica recovering for good. We do not know that it ever did.

`Applier.close` now stops that thread first, through a private field, since Ratis offers no other way. A new test lines the two threads up, and hung before the change.
