# Reuse across cuts

*Askers no longer wait for builds, or for slow patches: see [views in the background](views-in-the-background.md).*

## The problem

At Harborline's real size one dashboard reads millions of orders, and asks the same again a second later, when a few thousand
of four billion rows have changed. Already on `large` a join of the mix cost about 90 CPU-ms, so 300 a second did not fit in 24 cores.
The aim: a repeat is exact at the newest cut, and with 200 dashboards costs at most a tenth of that.

## What was built

**A shard can list its changes.** A row has the number that wrote it and the one that ended it, so "what appeared or vanished between
two numbers" is a scan that knows nothing of joins. The vanished rows all have lower numbers than the new ones, so it comes in order of
sequence number and inherits paging, hedging and failover. The write path pays four bytes for each row that it ends, to list them in time order.

**Every operator has a view** that turns signed rows of its inputs into signed rows of its output.

| view | keeps | goes back to the shards for |
| --- | --- | --- |
| join | the smaller side; for an outer, semi or anti join from it, also the other side's matches | the other side's rows under the keys that came or went |
| aggregate | exact counts and sums, and each extreme | a group whose extreme vanished, or that has a mixed `DISTINCT` |
| order and limit | twice the rows needed | more, when the spare ones run out |

The old rows of a side are the new ones less the changes, so **only the new cut is ever queried**, by the ordinary engine. It also
means that "new" may be earlier: a query whose cut is older than the kept answer is served by negating the changes.

**One owner for each query, and one feed for each owner.** Coordinators agree on an owner by hashing. It fetches an index's changes once
for all its answers, and has the shards keep old rows for as long as one of them may need them, which is 90 s at most.

**Everything else is a fallback.** The key is the plan with its constants, `now()` among them, and the indices' UUIDs and epochs. A
first run only leaves a hash. Any error, a silent owner, a full budget, or more writes than the query is worth, and the coordinator runs it
in the ordinary way at the same cut. Failures double the wait before the next try.

Three things would be wrong if patched naively. Subtracting 10²⁷ from a sum of doubles leaves its rounding behind, so those sums are kept
as exact decimals. A sum of numerics would keep the scale of a row that has gone. And a group could be named `1.00` or `-0` after such a
row. The last two are noticed, and the group is computed again.

## Options that were reasoned about and not built

- **Patching on the workers,** each repeat sending its own scan of the changes. The changes since a repeat are some 16,000 rows in 480
  shards. The profile later put one fetch, of a tenth of a second's changes, at about 16 CPU-ms, most of it in finding the rows and reading their
  columns, and that alone is over the target. It should win for a lone dashboard on a huge, busy index, which now runs in full.
- **An answer on every coordinator.** It saves a hop, but each node would go through every change for every dashboard, and keep every key set.
- **Keeping no key set,** and sharing the changes of the unfiltered join. It needs far less memory, but nothing bounds that join.

## The first version collapsed

bc2f5d5 passed every test. Offered 300 joins a second on `large`, twice what the cluster could run without it, it patched 166 of
5,600 and served 141 a second. Our reading, from the counters and the code: each owner fetched one stretch of changes at a time, and behind the
ordinary runs a fetch took longer than the tenth of a second that it covered. Askers gave up after a while and ran the query as well,
which kept the cluster overloaded. 8acb442 fetches stretches side by side, waits for an owner as long as it answers pings, and patches
backwards. The three were changed together. From a cold start under the same load it then caught up within the minute of warm-up.

The same commit sifts changes through a bitmap of the kept keys, by hash codes that all answers share, since a third of the time spent patching
was cache misses on strings. It also chooses owners by the query's largest index, as five nodes and not three had been fetching
the orders' changes. Together, and with other changes of that hour, these took the cluster from 9.2 cores to 8.1, of which about 5 are the writes.

The fault check found joins waiting 4 to 5 s on a paused owner, and when a killed node came back. The first was a test switch that
had also turned off the pings. For the second we guessed at a cold owner, and a node that returns now owns nothing for 45 s (eb33629).

## Measurements

200 dashboards drawn from the mix without `export`, beside 20,000 writes a second, on virtual machines of 4 cores, about 1 ms apart. Runs
with the cache on and off alternated on one cluster, with 20 to 40 s timed. *Cores* is the CPU time of all the nodes. *A join* takes off what the writes alone
cost in a run nearby. With the cache off neither cluster can do 300 joins a second, so those runs were offered fewer. [Raw lines](../results/reuse.txt).

```sh
bin/cutline bench --profile large --seed 5 --dashboards 200 --cache on --connections 300 \
    --query latest=30,spend=25,top=15,buyer=15,search=8,threeway=5,idle=1.9
```

`large` on six nodes with three copies, 10 GB heaps and the default settings, at 8acb442 give or take a few commits. The writes alone took 4.9, 5.4 and 5.5 cores.

| cache | joins/s | cores | CPU-ms a join | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| on | 302, 296, 295 | 8.1, 8.0, 8.3 | **10.4, 8.8, 9.4** | 12, 13, 15 | 63, 72, 71 |
| on | 102 | 7.0 | 14.4 | 19 | 75 |
| off | 68 of 100, 102, 102 | 18.6, 14.6, 15.5 | 202, **89, 98** | 12,415, 84, 100 | 27,331, 705, 856 |

`slice` on four nodes with one copy and 12 GB heaps, at eb33629. It was given four owners with 3 GB each, and kept 2.4 GB in all. The writes alone took 1.5 and 1.7 cores.

| cache | joins/s | cores | CPU-ms a join | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| on | 201, 297, 297 | 3.3, 3.9, 3.2 | **8.4, 7.6, 5.6** | 13, 9, 8 | 54, 58, 50 |
| off | 22, 31, 31 | 4.7, 5.4, 6.1 | **138, 123, 145** | 66, 75, 74 | 1,975, 1,461, 1,089 |

- **Without the writes' own CPU, the target is met on `slice`, at a 16th to a 26th, and only just on `large`, at a tenth.** The margin there is
  less than the noise, and any gain in the ordinary path takes it away. Counting only the threads that serve queries gives the same: 7.2 to 7.8 ms against 77 and 85.
- **With it, the target is missed on `large`.** At 100 joins a second the cluster uses 45% of what it does with the cache off. At 300 it would be about a quarter, and on
  `slice` just under a tenth, if the cost with the cache off is projected to that rate.
- The gain grows with the rate, since the feeds cost the same however often they are read: on `large` it is a seventh at 100 a second.
  Scanning for changes was the largest part of what remained, and each owner does it anew.
- So we expected one owner to beat three. In one run on a newly loaded cluster it did not: after 90 s it was still working off the backlog of its
  start, at 409 joins a second, 9.1 cores and a p99 of 4.6 s. That says little of its steady cost, but the default stays at three.
- All 34,558 answers of that run were replayed and were right, and so were the 307 of the last run on `slice` that there was time for. The other runs were not checked.
- A query that is not a repeat paid about 0.13 CPU-ms in the profile, to bind and encode its plan. It now hashes the plan instead, which was not measured.
- With one of four nodes killed, paused and slowed in turn (`small`, 60 dashboards, a busy machine, one run), no query failed, all 14,054 answers were
  right, and the slowest on a sound node took 79 ms. Losing an owner was not tried on `large`, where a third of the dashboards would run in full for a while.

## Tests

`ReusePropertyTest` repeats random plans from several nodes at once, at new and old cuts, under random writes, flushes, lost replies and
a tight budget, against the reference. `RepeatedQueriesTest` does the same with random SQL against PostgreSQL: 13,500 answers over six seeds, none wrong.
A little over a third of those queries are patched. Most others have an inner `LIMIT` or a scalar subquery.

Of 16 planted bugs the tests first caught 12. Three survivors have tests now, which fail on them: a scan of changes that resumes inside a
shard, a row that ties with the last spare one, and a stretch that runs past the query's cut. The fourth was no bug. It dropped a change whose
partner arrived in the same patch, and the fetch for the new partner found it anyway, so that code is gone.

A later [review](protocol-review.md#reuse-shortlists-trees-and-relays) found that a build could outlast its query's timeout. Builds now have a time limit.

## What is left

- A window that slides with `now()` is a new query each time. So is any other change of a constant.
- Kept rows are boxed, at about 300 bytes each, and no two queries share a key set. Two million keys would take 600 MB.
- A key that comes or goes has all its rows sent to the owner. For a very popular key that costs more than a fresh run, and the answer is dropped.
- One answer that nobody asks for holds its feed at the limit, a quarter of the budget, until it expires.
- The constants in `Costs` are guesses, and were not fitted.

## Under faults at full load

One run of fa7d0c9 on the reference set-up, `standard` with 200 dashboards and the cache on, pausing and then killing the assembler for 10 s each. p99 was 20 ms
before, 28 around the pause and 23 around the kill. The slowest light query on a sound node took 708 and 93 ms. All 35,924 answers were replayed, and were right.

On six separate machines the fault check still saw joins wait 3.6 to 3.9 s for a silent node, which looked like the scans' timeout of 3.5 s. But a silent owner was waited for
half as long as the query's last ordinary run, and for a dashboard that is its first, in the backlog of a cold start. That fits the 708 ms above too, where first runs took up to
1.7 s. The wait is now at most 300 ms, and the same seed then gave 0.4 to 0.6 s.
