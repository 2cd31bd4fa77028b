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

No record lost an acknowledged write, gave a wrong row or tore a cut. The mends of these finds, and those of 720, 722 to 724, 759, 771 and 775, have mostly met no second test.

## A failure whose cause is not known

`SqlLogicTest` failed once, at 52615980, while the machine's load was about 200. In `select5`, with 64 indices on three nodes of 1 GB, the metadata had no leader for over 40 s. The nodes' logs were not kept.
It passed on shared cores at 64f8b464, with no pause over 0.5 s. Starved cores ([K46](bugs/k46-starved-nodes.md)) would explain it, and so would two nodes that ran out of heap.

`FaultCheckTest`'s run with turned knobs once broke promise 6 on busy cores. By hand, 5ab525a0 broke it in the same way: leads were handed to a starved node, and a shard had none for 11 s, as in K46. On quiet cores that run takes 257 s, where 250 were recorded before the fixes.

## Leads

- A diverged node that restarts forgets that it differed, and may replay the entry that it misread.
- A summary's holder adds 0.5 s before a query fails on a lost shard, and a join may ask two.
- One very hot key may deny running sums to a whole join index, since room is kept for the largest slab.
- On nodes of 1 GB with 3 million orders each, 1d75ccab built and dropped join indices again and again. `Precedence.boundHeap` is suspected.
- `flood_of_queries_on_fresh_nodes.py` (K48) said `BUG` on four busy cores, at 1d75ccab and later.
- The rate of a few writers that each wait for their small bulks was not timed after entries came to be shared.
- A reshape's switch and revert during a backup's preparation may file the other index's tombstones.
- `adopt --accept-data-loss` probably gives terms again, as a restore does (845).
- A reshape that changes `format`, `null_value` or `scaling_factor` compares none of that field's values, not even for lost digits.
- A restore that maps every field last may turn an accepted guess at a date into an error.
- `{"queries": [...]}` and `_msearch` were not tried for 860.
- A view whose index is missing goes into every backup, so a whole restore exits with 1.
- A `REPEATABLE READ` transaction that begins near a switch got 40001 in about 7% of tries.
- Two bulks got 429 just after a disk had filled (`promise_check.py`, seed 8403). The judge calls that a breach of promise 6.
- When all of a node's peers restart, its ages gain an hour, those of named cuts too.
- Waits of 3 s for silent voters may add up across an alias, a login and a leader. 706 was not tried among five to seven nodes under ordinary faults.
- `DELETE _reshape` after a pause in the joins once dropped a join index that the other edition was sharing. Its rebuild then failed for 90 s with room to spare.
- After a fault, `ReadWindow` may refuse healthy `_mget`s.
- A flood now bypasses `WriterShares`. What that costs queries was not measured, and no real flood of writes ran after the mend of 872.
- Parse and Bind may each get a whole timeout.
- Sorts that could spill sometimes got 53000 beside other queries.
