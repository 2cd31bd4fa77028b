# What independent tests found after 5ab525a0

Models that had written none of the code tested the release for up to an hour each, and then the fixes for half an hour each. All shared 32 cores with other work, so no timing was judged.

| what was tested | finds | of those, brought in by a fix |
| --- | --- | --- |
| the core, by records of clients beside faults | 800 to 804 | |
| clients, pools and small heaps | 820 to 825 | |
| backups, snapshots, S3 and upgrades | 840 to 845 | |
| the fixes of dates, leases, refreshes and scrolls | 860 to 866 | 862 to 866 |
| the fixes of tickets and floods | 870 to 874 | 870, 872 |
| the fixes of input and SQL | 880 to 884 | parts of 883 and 884 |
| the fixes of reshapes, `load` and backups | 890 to 893 | 890, 892, 893 |
| the fixes of join indices | 900, 901 | both |
| the summary holder, running sums, first rows and brief joins | | |
| replicas' digests, new terms, shared entries and half-sent requests | 950 | 950 |
| a92e6ab4: a record of secured clusters and of an upgrade beside cut links | 1000 to 1002 | |
| a92e6ab4: all the work on speed, against DuckDB, and the replicas' digests | 1020, 1021 | |
| a92e6ab4: full disks and small heaps | 1040 to 1043 | |
| the fixes of leases, cut keys and 412 | 1200 to 1202 | all three |
| the fixes of terms, backups, overrides, listings and nested pages | 1220 | 1220 |
| the fixes of the door, of cold replicas and of memory | 1240, 1241 | 1241 |

No record lost an acknowledged write, gave a wrong row or tore a cut. The mends of these finds, and those of 720, 722 to 724, 759, 771 and 775, have mostly met no second test. Nor have those of 761, 871, 873, 874, 1000, 1002 and 1200 to 1241.

## A failure whose cause is not known

`SqlLogicTest` failed once, at 52615980, while the machine's load was about 200. In `select5`, with 64 indices on three nodes of 1 GB, the metadata had no leader for over 40 s. The nodes' logs were not kept.
It passed on shared cores at 64f8b464, with no pause over 0.5 s. Starved cores ([K46](bugs/k46-starved-nodes.md)) would explain it, and so would two nodes that ran out of heap.

`FaultCheckTest`'s run with turned knobs once broke promise 6 on busy cores. By hand, 5ab525a0 broke it in the same way: leads were handed to a starved node, and a shard had none for 11 s, as in K46. On quiet cores that run takes 257 s, where 250 were recorded before the fixes.

## Leads

- `flood_of_queries_on_fresh_nodes.py` (K48) said `BUG` on four busy cores, at 1d75ccab and later.
- `{"queries": [...]}` and `_msearch` were not tried for 860.
- Two bulks got 429 just after a disk had filled (`promise_check.py`, seed 8403). The judge calls that a breach of promise 6.
- A flood now bypasses `WriterShares`. What that costs queries was not measured, and no real flood of writes ran after the mend of 872.
- Parse and Bind may each get a whole timeout.
- Sorts that could spill sometimes got 53000 beside other queries.
- A backup of 20 documents with 1,000 date fields had not ended after 300 s on crowded cores. It may wait for a cut for each field.
- A view that joins a backed-up index with a deleted one still makes `restore` exit with 1.
- `LivingMajority` takes any error from a voter, such as a 401, for "no leader".
- A sort that has `_id` before its last key gets no check of its meaning.
- `COPY` and then `load` turns `-0.0` into `0.0`, and a first cell that begins with U+FEFF is refused with no option named.
- A snapshot's restore of 6 MB failed with 491 MB free.
- A parameter of over 20 million characters gets "malformed JSON".
- A keyed load got 40001 twice on starved cores, when its first panel's cut left another index out.
- With one query of 3 s in the recent history, every move of an alias took 7 to 9 s.
- After all three voters were killed, two that restarted elected no leader until the third returned. 5ab525a0 does the same.
- On two nodes, a peer with a slow disk may add 5 s to each write of an only replica.

## Changed tests that another has read

| test | change | verdict |
| --- | --- | --- |
| `SecondClockTest.aSilentMajority…` | 300 ms for later requests, and not 15 | It follows a documented cost |
| `promise_judge.py` | Fewer ages are excused | It was looser in one way at first, which is mended |
| `promise_check.py`'s floods | Also held against the capacity afterwards | Stricter. Its repeat has not run |
| `EvictedColumnTest` | No longer asks that evicted postings be shared | Weaker. Pins have replaced that, and have a test of their own |
| `WaitingWriteTest.aWideWrite…` | Its bytes go after 10 s, and not 2 | It follows the fix of 874 |
| `AdminTest` | Distinct epochs from the era on | It follows the design, but has no upper bound |
| `reload_by_alias_stops_joins.py` | 95% in every period, and longer periods | Stricter in one way, and more patient in another |

## The fixed cases

Of a92e6ab4's tenth 9, 41 said `ok`. `mixed_bulks_collapse_writes.py` said `BUG` on three crowded cores, and `ok` on four of its own. Its tenth 0 was ended after eleven cases, of which six could not be staged at a load of over 400.
On 3d1f694c and quiet cores, all 47 cases of tenth 0 said `ok`, `flood_stalls_on_flushes.py` among them. So did tenth 9, and `rolling_upgrade.py --seed 4` from both releases. Tenths 1 to 7 have not run.
