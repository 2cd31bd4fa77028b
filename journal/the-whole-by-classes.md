# The whole, with the layout by classes

[Where the time goes](where-the-time-goes.md) has a later run, and corrects three readings of this one.

The whole of Harborline on 48 virtual machines of 8 cores and 32 GB: 4 billion orders with three replicas, beside 20,000 writes a second, after an hour's supplier changes. It was loaded by 05ad0d8b, and all else is ce44e953.
Each figure is from one run. [These](../results/full-size-by-classes.txt) are the raw lines, with the rates and the faults. **Every target was missed.** It took 452 core-hours. 1,200 answers were checked, and all were right.

**The machines were crowded.** Their hosts took 8 to 21% of all cores' time, and up to five of one machine's eight. So the latencies do not compare with [the earlier whole](the-whole.md), and we cannot say what this build does on quiet machines.

## The table

The joins are 300 a second for 60 s, in the best of four such runs. The others had p99s of 369 and 549 ms, and the first, just after the suppliers' burst, refused some.

| phase | took | limit | half done | 90% | the last | computing | sending | on disk | waiting | why the last were last |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- |
| load | 1,137 s | 110 s | 677 s | 939 | 1,137 | 60% | 5% | 1% | 24% idle, as after finishing; 10% stolen | Slower machines. The last two each had 3.4 cores stolen, and no more rows than others |
| join index, from the first join | 461 s | 6 s | 242 s | 329 | 461 | 62% | 3% | 0% | 27% idle; 8% stolen | The last five had 1.4 to 3.1 cores stolen, and the median machine 0.4 |
| **a join** | **typical 63 ms, slowest 1% from 285** | 7.4 ms | | | | 26% | 6% | 1% | 52% idle, for requests; 15% stolen | Two thirds of the slowest 1% are large buyers, which have more work |
| admission and planning | 0.7; 38 | | | | | | | | | A large buyer queues for memory |
| the selective side, 16 requests | 10.5; 30 | 2.0 | 4.2 ms | 8.8 | 12.8 | 7% | 90% | | 3% for a core | The way: 12.2 of the last one's 13.8 ms |
| scans of orders, on 16 sets | 29.1; 120 | 2.6 | 9.5 ms | 16.4 | 22.8 | 46% | 47% | | 7% for a core | The last computed 11.4 ms and travelled 10.7, against means of 6.4 and 6.5. No machine was last in over 6% |
| fetching names, 16 requests | 8.8; 38 | 1.2 | 4.3 ms | 8.7 | 12.8 | 8% | 89% | | 3% for a core | The way: 11.7 of 13.7 ms |
| the coordinator, between scans | 5.0; 92 | | | | | | | | | It locates keys, in a round that the timeline does not list |
| merging, and a large buyer's tasks | 1.4; 258 | | | | | | | | | More work |
| to and from the client | 7 | 2.0 | | | | | | | | The difference of two medians |
| **CPU for a join** | **192 ms more for each** | 5.3 ms | | | | | | | | |

**How it was measured.** In the first three rows the shares are of all cores' time, from `/proc`: for the load its first 831 s, and for the index its first 286. *Sending* is the processes of the network's tunnel, and *on disk* is time idle with a read or write outstanding.
The other rows are from 14,400 [timelines](../docs/operating/monitoring.md#running-recent-and-slow-queries). *Took* is the mean of the middle tenth of joins, and then of the slowest 1%. Half, 90% and the last are medians over single scans, of which a join has 2.6.
There the shares are of a request's time. *Computing* is time with one of the scheduler's cores, which includes page faults and stolen time. *Sending* is all time outside the worker, the wait for a host's core on waking included.
A large buyer's tasks count as queries. Logging the timelines was on throughout, and its cost was not measured.

**How the limits were counted,** from one of the machines: 8.9 GB/s of memory for each of eight cores, 11 ns for an overlapped miss, 0.07 CPU-ms for a local call, 309 MB/s for one stream, 2.4 GB/s of disk writes, and 2 ms for a round trip.

- Load: a node sends 34 GB of log to its twins, which takes 110 s in one stream. Its 108 GB of disk writes take 45.
- Join index: 1.6 GB of keys in one stream, and two misses for each of 250 million rows.
- A join: a round trip for the client and for each of 2.6 scans. A set must touch about 0.16 CPU-ms of bytes and misses, by the mix's shares of 1.2 MB for `spend`, 3 for `top`, 4.8 for `threeway`, 6.6 for `idle` and 60,000 misses for `search`. Sixteen of those and 39 calls are 5.3 CPU-ms.
  The 192 is the busy cores at 600 joins a second less those at 300, tunnel included.

## What stands in the way

1. **A set's request costs 6.4 ms where the limit is 0.16,** and a join makes 17. That is about 110 of the 192 CPU-ms. On a quiet machine's profile, totalling slabs is 30%, of which masks are 17, opening key sets is 11%, and the transport 11%.
   No method of ours has over 4% by itself. A request of `spend` took 7.8 ms on quiet machines and 15.0 on crowded ones.
2. **Two rounds in three ask sixteen nodes for half a millisecond of work,** and wait 13 ms for the last. That is 19 ms of a typical 55. A request was 3.2 ms on the way between two quiet machines, and 17.4 between two crowded ones.
   Fewer rounds and fewer nodes in each would gain on any machines. The suppliers' classes could be on each coordinator, and `top` takes four rounds.
3. **Work cannot leave its set.** In a first try of 600 joins a second, a fifth were refused while 31% of all cores were idle. One set, whose three machines each had nearly three cores stolen, was last in 82% of the scans.
   Later, with one of the three replaced and less stolen, 600 passed. At 900, just after a zone's return, 31% were idle again. Replicas that overlap in other ways would spread such a set's load.
4. **Large buyers set the tail.** `buyer` has a p99 of 712 ms, and the other kinds 210 to 334.
5. **A burst of supplier changes stops the main job.** An hour's changes in 28 s had 96% of the next 70 s of joins refused, and some were still refused four minutes later, although the client had paused for two of those. Requests of `spend` took 87 ms with a core in place of 9. On the eighth such joins were seen to go by numbers while workers followed the classes.
   The old layout bore the same burst with a p99 of 144 ms. Columns' postings were being built afterwards. [The causes](bursts.md) were found later.
6. **Writes and idling take 50 cores,** of which 24 with nothing to do. The tunnel has 16 of the 50, and two fifths of a node's own time is the kernel's. A bulk is spread over 112 groups, so a node makes 660 disk writes and 1,300 packets a second for about 1,250 documents.

To come within twice the limit, the first two must change in design. Trimming will not do it.

## Wrong guesses

- That the eighth would predict the cost of writes. It gave 0.1 to 0.2 cores a machine for a node's share, and the whole 0.55, since the same documents came in far more entries.
- That the new layout's build would be as quick as the old, which served after two minutes. Half of the nodes' CPU in those minutes was on queries' threads, which answer both the waiting joins and other nodes' questions for keys.
- That an export would end within 300 s, as it once had in 139. It ran at about 35 MB/s at first and slower later, and was stopped.

## The questions

They were written down before any machine was borrowed. [The layout by classes](layout-by-classes.md), [prepared programs](prepared-programs.md), [guests](guests.md) and [lasting sets](lasting-sets.md) have run only on one machine, which hides the network, the calls to sixteen sets and the differences between machines.

For an eighth, six data nodes of 8 cores:

1. Does the new layout fit 32 GB of memory and of disk, and are its answers right with three replicas?
2. What does a node spend its cores on at 300 joins a second, and near saturation?
3. Why did writes and idling take 40 cores of [the whole](the-whole.md)?

For the whole, 48 of them, if the eighth goes well:

4. How many joins a second pass with a p99 under 100 ms, and what stops them there?
5. In each phase, how far behind is the last machine, and why?
6. What do a kill, a pause, a zone's loss and a replacement cost now?

## The eighth

It took 46 core-hours: 500 million orders and all the suppliers on six nodes, so a join asked two sets. The build was e3577a30 with timelines, and after a restart 87e53329 less a few unrelated changes. [These](../results/an-eighth-by-classes.txt) are the raw lines.
1,200 of 280,256 answers were checked, 445 of them within 600 ms of a fault, and all were right.

| phase | half done | the last | computing | sending | on disk | waiting, and for what | why the last was last |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| load | 637 s | 860 | 82% | 6% | 1% | 10% idle, 2% stolen | a slower machine: it ran at 96% with the same rows |
| first join until the index is ready | 205 s | 281 | 77% | 3% | 0% | 18% idle, 1% stolen | the same machine |
| 300 joins a second, settled | p50 35 ms | p99 135 | 48% | 6% | 1% | 41% idle, 4% stolen | `buyer` and `idle` are 65% of the slowest 1% |

The shares are of all cores' time. *Sending* is the network's tunnel, and *on disk* is time idle with a read outstanding. A typical join spent 31 ms in the engine: 0.6 planning, 5.4 on the suppliers, 15.3 on the orders, 7.0 fetching names, 2.0 between those and 0.7 merging.

**The new layout was no faster than [the old](an-eighth-with-replicas.md#the-second-run-its-figures)** at 300 joins a second: 23 cores against 25, with the same p99. What the proxy had not shown:

| what we saw | cause | what became of it |
| --- | --- | --- |
| After two minutes without joins, `buyer` waited up to 30 s and a third of 600 joins a second were refused, with the cores half idle. | A crowded cache shed whatever a projection also held and no scan had used for a minute. In a pause that is everything, the postings of `buyer_id` included. | Mended: only seconds in which the projection served now count. |
| After the suppliers had aged, 10 to 20% of a node sorted the cache's columns, and `latest` took 16 ms for its names in place of 7. | The join index held the cache above its allowance, so each small build looked for something to move, in vain. | Mended: once a second. The profile no longer shows it, and 500 joins a second were answered where 450 had been refused in part. A restart came between, so the gain is not apart. |
| For minutes after the build, p99 was 660 ms. | `threeway` looked up each row's buyer, while its links were being built: 21% of a node. | |
| An hour's supplier changes, made in 20 s, had half of 300 joins a second refused for 45 s. | Joins went by numbers, at 100 ms a request, until workers had followed the classes. | |
| The saved join index needs 8.2 GB, which a disk with 9.5 free does not give it. | | A restart is a new build, of 140 to 200 s. |
| A disk did up to 5,800 reads a second. | 8.5 GB of page cache for 13 GB of segments. Each update looks up its id, and the join index reads the old row's key. | |
| Ten seconds after a kill, p99 was 1.3 s. | The timelines show the two surviving twins' queues full, around one very large `buyer`. That may also be the earlier run's stall of 1.3 s. | |

**Why writes and idling took 40 cores.** With nothing to do, a machine used 0.5 cores, a third of it in the tunnel. That is 24 for the whole. A node woke about 900 times a second and sent 450 packets, and on these machines half of its time was the kernel's, for just that.
One node's share of the whole's writes added about 0.1 to 0.2 cores there.
