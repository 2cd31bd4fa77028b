# Cuts aged beside a disk with passing errors

**How it showed.** The check of the promises saw a cut of 5.2 s in seed 641 and one of 8.1 s in seed 700, both beside `flaky-disk`. The check that ran the second found the cause, and wrote `repro/fixed/passing_disk_errors_age_cuts.py`.

**Cause.** Each error stops one replica. If that led, its group is silent until an election. The node kept its other leads, since it judged its disk only by its own probes, which mostly succeeded.
So groups fell silent in turn, and for seconds no round had all the indices of a query.

**Fix.** An error that stops a replica counts against the disk for 10 s, as a sync of 1.4 s would ([`OwnDisk`](../../net/src/main/java/io/cutline/net/health/OwnDisk.java)). So the node gives up all its leads at the first error, as it does
[for a slow disk](../../docs/operating/failures.md), and gets none back for 30 s more. Where the other voters' disks err too, no lead moves. A damaged file does not count.

**Tests.** `DamageTest.anErrorThatStopsAReplica…` failed without the fix. `OwnDiskTest` has one disk that errs, and three.

**Cost.** One passing error now moves every lead of its node, and moves them back some 40 s later. No format or protocol changed.

**Attacked.** Someone who had not written the fix dealt passing errors to one, two and all three disks of three real nodes, and to each in turn, under light load. None of 122,825 acknowledged writes was lost, no query failed,
and the leads were even and still within 50 s of the last error. With sound disks on four nodes, 17 wipes, partitions, pauses, resets and changes of replicas, beside deletions of an index, stopped no replica and moved no lead for its disk.
The oldest cut was 2.8 s with one erring disk, 4.7 s with two, 8.9 s with three, and 16 s when they took turns of 6 s. A kill of another node 4 or 8 s after the cluster was green again gave at most 3.3 s.
A kill at the moment that the errors ended stopped cuts for all the 15 s until that node was started again. That is two faults, was run once, and was not traced.
