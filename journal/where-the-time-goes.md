# Where the time goes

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
One node's share of the whole's writes added about 0.1 to 0.2 cores.
