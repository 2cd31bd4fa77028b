# Views in the background

## The problem

[A repeated query](reuse-across-cuts.md) waited while its view was built, for up to 3 s and the time of four ordinary runs. If the build was given up, the query then
ran in full, and the next repeat tried again at once. So a grouped sum of doubles over 6 million rows took 150 ms with the cache off, and again and again 3.8 s with it on.
A patch had no limit of time at all. The aim: the cache makes no query more than a fifth and 2 ms slower.

In one rolling restart, repeated queries to sound nodes had also taken 4 to 27 s, and nobody knew why. We saw it again in both of two rolling restarts of 8e39f76: three queries in 108,000 took 4.3, 4.3 and 9.8 s.
**Wrong guess: those were builds**, since 9.8 s is just 3 s and four cold runs. A second run logged no build that was given up. The logs' times told instead: all three began within 0.1 s of another node's
`stopping`, and two ended within 0.1 s of its `stopped`. A node closes its engine first, and then checkpoints for up to 15 s, still answering pings. Our reading is that a patch which was in hand never ended, and
its asker waited for as long as the owner seemed alive. The owner's limit below runs on a thread that stops last. We did not see anything as long as 27 s.

*The wait for a patch has since been cut to [a fifth](#a-fifth-and-no-view-for-a-light-query).*

## What was built

- **The owner declines first, and builds afterwards**, at the scheduler's lowest priority, two views at a time. Nothing is queued: a query that finds both places taken is asked again soon anyway.
- **An asker waits for a patch as long as its last ordinary run took, and 2 ms.** Then the owner declines, and finishes the patch for the next asker. One that is expected to cost more than a run is declined at once.
- **A view must pay.** A patch that came too late counts as losing four runs, so a view with more than about one in five is dropped. It is built again after 4 s, or twenty times the time that
  was wasted, and four times as late after each further failure.
- **A run's time is questioned.** The first run of a dashboard is often in a cold start, and nothing measured it again. If a view now takes longer than the run should cost, by its counts of rows and keys, the query runs in full once more, ever more seldom.

## Options that were reasoned about and not built

- **Racing the query against the patch** after a fifth of its time. Only that bounds every single query by the target. But a patch commonly takes half as long as a light query, so both would nearly
  always run, which is how [the first version collapsed](reuse-across-cuts.md#the-first-version-collapsed). So **the target is kept by the usual query and not by each**: one whose patch is late takes up to twice its time and 2 ms.
- **A balance of time won and lost on each asker.** It would see slow links too, but would do the job of the owner's credit a second time.

## Measurements

The sum of doubles, on one node with seven shared cores, asked three times a second for 20 s, with no writes. One run each, in ms. Here the build did finish, so this shows who waits for it, and not the retries.

| | cache off, median | cache on: the first four | later, median |
| --- | --- | --- | --- |
| before (8e39f76) | 48, 42 | 73, **792**, 9, 5 | 4 |
| after (4d68f64) | 54, 47 | 52, 65, **182**, 8 | 5 |

The 182 is an ordinary run beside the build, and misses the target. We did not find out why: low priority does not cover the collector or the compiler.
`ViewTest` has a build that never ends and a patch that stalls, and both tests fail on the old code.

200 dashboards on `standard` at 300 a second, on six virtual machines of 4 cores, with one node restarted every 25 s ([raw lines](../results/warming-up.txt)). The newer code has other changes too. In ms:

| | p50 and p99 of each 10 s before the first restart | whole run: p50, p99, slowest |
| --- | --- | --- |
| before, two runs | 7 to 10, 46 to 73 | 15, 202, **9,753**; 12, 197, **4,333** |
| after, one run | 10 to 11, 46 to 52 | 15, 133, **1,535** |

With the cache off and fresh parameters, the same cluster had a p50 of 10 to 12 and a p99 of 37 to 61. Just after a first load, though, p99 with the cache on was 70 to 74, against 37 to 51. So
the target looks kept at the median and not always at p99. The same dashboards were not run with the cache off.

## A fifth, and no view for a light query

The rule above missed its aim by design, so we ran the same 100 dashboards with the cache on and off, which had not been done. **On `standard` the cache, which is on by default, made p99 worse
every time.** A light query takes 6 ms there, and so does a patch, with its own round trips to every shard. The view won nothing, and cost CPU. We think that its boxed rows also lengthened the collector's pauses, but did not look.

Three machines of 8 cores, each with three nodes, one replica and the client, at 150 joins and 10,000 writes a second. Each column is one machine, with its own seed. They are noisy: the cache-off rows should be alike. [Raw lines](../results/cache-on-and-off.txt).

| p99, ms | cache on | cache off, before or after it on that machine |
| --- | --- | --- |
| *whole*: wait as long as a run takes | 167, 47, 80 | 31, 36, 19 |
| *fifth*: wait a fifth of that and 2 ms | 53, 63, 235 | the same runs |
| *light*: and no view of a query under 30 ms, unless nothing was written since its last run | 49, 58, 49 | 22, 48, 29 |
| ***quiet*: unless nothing was written for a second** | 31, 51, 55 | 21, 30, 92 |

Waiting less did not help by itself, which was our wrong guess. In *light*, two repeats that happened to read the same cut made busy indices look quiet, and a view was built for nothing. The medians of the last
row are 8.6, 8.4 and 7.3 ms against 6.1, 7.7 and 7.3, where *whole* had 7.6, 10.0 and 8.3 against 6.2, 10.7 and 4.3. These runs cannot show that p99 is within a fifth; [the reference set-up](../docs/performance.md) has the last word.

**The price is paid on middling queries.** On `large`, where a run now takes about 15 ms, *whole* had a median of 5.9 ms and a p99 of 30 in 1.35 cores. *Light* had 13.5 and 49 in 2.15, and the cache off 14.2 and 56 in 2.63 (one run each, on
different machines, two nodes, 60 joins and 5,000 writes a second). So the promise never to cost much gives up a gain of two times there. We kept it because the cache is on by default, and because at the real size a run takes hundreds of milliseconds.

## What is left

- On a node that is full, builds only creep. A cluster that can carry its dashboards only with the cache used to work off its backlog within a minute. That will now take longer, and was not measured.
- With `cutline.view_eager`, which is for tests, askers still wait for everything.
