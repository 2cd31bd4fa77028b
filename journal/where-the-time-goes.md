# Where the time goes

The whole of Harborline on 48 virtual machines of 8 cores and 32 GB: 4 billion orders with three replicas, beside 20,000 writes a second, after an hour's supplier changes. 5ab525a0 loaded it and built the join index, and the joins are 8563813e's.
[The run](the-whole-in-turn.md) alternated the two builds, [Capacity](../docs/capacity.md) has its rates and faults, and [these](../results/full-size-in-turn.txt) are the raw lines.

## The table

The joins are 300 a second for 60 s, in the last and best of the new build's three turns. The hosts took 7% of all cores' time.

| phase | took | limit | half done | 90% | the last | computing | sending | on disk | waiting | why the last were last |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- |
| load | 766 s | 110 s | 528 s | 627 | 766 | 66% | 6% | 1% | 21% idle, as after finishing; 5% stolen | Slower machines, with no more rows. Two of the last three were in the set that later was slowest |
| join index, from the first join | 172 s | 6 s | 134 s | 157 | 172 | 54% | 3% | 0% | 40% idle; 3% stolen | Two of the last three had been among the last three to load |
| **a join** | **typical 28 ms, slowest 1% from 136** | 7.4 ms | | | | 18% | 4% | 1% | 72% idle, for requests; 7% stolen | Four fifths of the slowest 1% are large buyers, which have more work |
| admission and planning | 0.7; 1.9 | | | | | | | | | |
| the selective side, 1 request or 16 | 3.7; 6.7 | 2.0 | 3.4 ms | 3.7 | 3.8 | 10% | 77% | | 13% for the cut's summary, or a core | The way: 4.7 of the last one's 6.7 ms |
| scans of orders, on 16 sets | 12.8; 98 | 2.6 | 6.9 ms | 9.6 | 11.6 | 51% | 45% | | 4% for a core | The last computed 7.7 ms and travelled 5.4, against means of 4.5 and 4.0. No machine was last in over 8% |
| fetching names, 16 requests | 3.2; 13 | 1.2 | 2.8 ms | 4.7 | 6.2 | 10% | 87% | | 3% for a core | The way: 6.1 of 7.3 ms |
| the coordinator, between scans | 3.0; 59 | | | | | | | | | It locates each row's key |
| merging, and a large buyer's tasks | 0.8; 194 | | | | | | | | | More work |
| to and from the client | 4 | 2.0 | | | | | | | | The difference of two medians |
| **CPU for a join, on queries' threads** | **131 ms** | 5.3 ms | | | | | | | | |

**How it was measured.** In the first three rows the shares are of all cores' time, from `/proc`: for the load its first 611 s, and for the index its first 196. *Sending* is the processes of the network's tunnel, and *on disk* is time idle with a read or write outstanding.
The other rows are from 9,600 [timelines](../docs/operating/monitoring.md#running-recent-and-slow-queries). *Took* is the mean of the middle tenth of joins, and then of the slowest 1%. Half, 90% and the last are medians over single scans, of which a join has 2.3.
There the shares are of a request's time. *Computing* is time with one of the scheduler's cores, which includes page faults and stolen time. *Sending* is all time outside the worker, the wait for a host's core on waking included.
A large buyer's tasks count as queries. Timelines were logged throughout, in both builds. [The limits](the-whole-by-classes.md#the-table) are those that were counted for the run before, on machines of this kind.

## What stands in the way

1. **Large buyers set p99, and nothing made the middling ones faster.** By rows, the mix's 99th percentile is about 6,500. Such a query or task spends 50 to 180 ms on its scans, then 15 to 40 between scans, and then fetches names.
   The scan reads ids and keys from segments that do not fit the page cache: a disk does 930 reads a second. [Their codes are cached](large-buyers-ran-twice.md#what-stands-in-the-way) only after minutes, so these short turns are hard on both builds.
2. **A set's request costs 4.5 ms, where the limit is 0.16.** It cost 4.8 to 5.6 in 5ab525a0. [Running sums](sums-without-room.md) made `spend` three times cheaper on one machine, and here its requests cost 4.2 to 4.7 ms against 5.4 to 6.3.
   So most of that gain is missing again. Two runs of a heavy `spend` visited 95 and 61 million rows, of about 150 million without sums. Those came just after a burst and a zone's loss, so they do not show why.
3. **`latest` and `buyer` still wait for two wide rounds,** and are 45% of the mix. [Names are known only after the orders](later-rounds.md). `search` and `idle` still ask every set of suppliers first.
4. **A request is 3 to 4 ms on the way,** and the last of sixteen 5 to 6, on a network whose least round trip is 2. Three such waits are half of a typical join.
5. **Work cannot leave its set.** One set's three machines lost up to half their time to their hosts. Where they did, they were last in 22 to 60% of the scans, and they set the highest rate.
6. **Raft and the tunnel** take 20 cores of 84. [Idling](fewer-entries-and-wakes.md) costs what it did.

To come within twice the limit, the first three must change in design.

## Wrong guesses

- That large buyers queued for memory. [They ran twice](large-buyers-ran-twice.md).
- That `top` took four rounds, and that locating keys was one. [Neither holds](later-rounds.md) for 5ab525a0.
- That the collector sets p99. A JVM stands still 0.23% of the time in either build, and [a collector without pauses](the-longest-pause.md) hardly helped `standard`.
- That a round less would show in p99. It shows in the median, and in the highest rate.
