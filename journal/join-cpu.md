# What a light join costs

## The problem

With the cache off, the CPU that one join takes sets both the p99 and the highest rate. The target of 2,350 joins a second on 24
cores, beside the writes, allows about 6 CPU-ms. We were at about 17 on scan threads and 5 on coordinators.

Unless a table says otherwise, figures here come from a 32-core machine that other jobs held at a load of 30 to 190. Counts of
rows are exact. CPU times are inflated by the other jobs' use of the cache, and by an amount that varies from run to run.

A profile of `standard` on six nodes (a9d7c9d, 6,257 samples of scan threads):

| share | what |
| --- | --- |
| 26% | testing rows of columns against the keys and the filter, and passing on the matches |
| 17% | finding each part's columns, postings and visible rows, before any row is read |
| 13% | the best-first scan of `latest` |
| 7% | following postings |
| 6% | opening readers, half of it in building a Raft status for each shard |
| 5% | decoding the fragment |

The workers' join and aggregate, inside those figures, were 9%. So passing dictionary codes in place of strings, which we had
expected to need, could not have saved much. The cost was that 480 shards are some 2,000 parts, and each is a dozen cache misses.

## Projections

A **projection** is a copy of the columns that scans ask for, for all the shards of one replication group, sorted by the key. A
key's rows then lie side by side, and a scan pays for each key and nothing for each shard.

- **By group and not by node.** A node holds three groups of an index, and a query reads one, two or three of them there. A
  node-wide copy would visit up to three times the matching rows. A group over 2.5 million documents is halved until it fits.
- **It follows the writes.** Each shard links its writes in a list and holds only the last, so with no follower they are garbage.
  A projection appends new rows to a second run, which has chained postings, and marks the rows that they supersede. The rule of
  visibility is the shards' own, so it is exact at every number from the one it was built at. It knows nothing of flushes or merges.
- **It is sorted afresh** in the background after one write for every eight rows. The old one serves on while cuts need it, since
  cuts stand still when a node dies, which is the worst moment to fall back.
- **Scans decide what is built.** The key is the filter's most selective list, be it a join's keys or `country = 'DE'`. A build
  waits until enough scans have asked for it to repay it, and takes only free room, up to half of the columns' budget.
- **It is only a cache.** A scan that finds none, or is older than it, or must give rows in order, reads the parts as before. So
  does a shard of over 4 million documents, where there is little overhead to save.

`NodeBenchmark 240 8340 60000 45 60` (5c7370e), with and without projections side by side, one run each. CPU-ms for one group of 80
shards, including opening the readers and looking up the keys:

| scan | loaded: parts | projection | after 45 s of writes: parts | projection | rows visited then: parts | projection |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 keys, since a date | 3.2 | 1.4 | 2.9 | 2.6 | 254,000 | 23,000 |
| 50 keys, since a date | 1.1 | 0.05 | 1.8 | 0.07 | 82,000 | 600 |
| newest 100 for 2,000 keys | 1.5 | **1.8** | 1.8 | 1.1 | 9,300 | 1,200 |
| newest 100 for 50 keys | 2.4 | 0.09 | 2.6 | 0.12 | 78,000 | 500 |
| 600 keys and one status | 3.7 | 0.28 | 3.7 | 0.57 | 716,000 | 7,000 |
| one buyer, since a date | 0.89 | 0.04 | 1.6 | 0.06 | 680 | 460 |
| 20,000 keys alone | 13 | **15** | 26 | 26 | 250,000 | 249,000 |

(The first and third rows of the fourth column ran under the profiler.) The cost now follows the keys, at 0.5 to 1.3 µs each, and
long lists gain little or lose. The price is memory, 120 to 260 MB a node in different runs, on top of about 150, and a ninth more CPU in the store's write path:
0.52 cores against 0.47 at 9,500 writes a second.

## Text: left in the shards, then copied

The first version (4cc6e3e) copied text only for small projections. For large ones it found each row's part by its sequence number
and read `_id` there, to save memory. Only a few hundred rows a query need it, but that was 11% of scan threads. Text now lies in
the projection as UTF-8 in one array (25694f3), unless the average row has over 128 bytes. It left the profile, and the code is
shorter, since a projection no longer needs the parts at all.

## Smaller changes

Each was chosen from a profile. None was timed alone: the noise was larger than any of them.

| change | its share before |
| --- | --- |
| A join or an aggregate skips the look-up for a row whose key repeats the row before, as sorted rows mostly do | 3 to 4% |
| Requests for the same shards at the same cut share their readers, for up to a second | 9% |
| The coordinator prefers itself, and then the node that holds most of what is left, so that two nodes can cover an index | decoding, key look-up and table index, about 20%, are paid on each node |
| More of the misses in a dictionary look-up overlap | 10% |
| Cursors have a codec written by hand | 2% of coordinators |

## Ten times the data

`NodeBenchmark -DlistScale=10 60 83400 600000 0 60` has shards the size of `large`'s. CPU-ms for 20 of them, which is how a group is
cut there. A whole query reads 24 such pieces, where on `standard` it reads 6 groups, but looks its keys up only once a node.

| scan | parts | projection |
| --- | --- | --- |
| 20,000 keys, since a date | 11.9 | 10.4 |
| 500 keys, since a date | 1.6 | 0.19 |
| newest 100 for 20,000 keys | 7.7 | 8.9 (it reads the parts too: so long a list is not worth a projection to a sort) |
| newest 100 for 500 keys | 1.9 | 0.31 |
| 6,000 keys and one status | 6.6 | 2.9 |
| one buyer, since a date | 0.87 | 0.07 |

The third row visits under 5,000 rows, so its 8 ms are nearly all the look-up of the keys. That alone is five times the whole of the
same scan on `standard`. **So `latest` should be expected to miss its target of three times the cost.** Neither `large` nor `slice`
was run on a cluster with this change.

## Tried and dropped

We guessed that a key's misses in the columns did not overlap, and tried two cures side by side with the plain code. For 2,000 keys
since a date, in CPU-ms, loaded and then after some writes:

| plain | keys sorted by code, so that memory is read upwards | that, and a pass that only touches the filter's columns |
| --- | --- | --- |
| 2.1, 2.0 | 2.4, 2.0 | 2.4, 1.7 |

Neither is outside the noise, and neither was committed.

## Tests

`ProjectionPropertyTest` repeats a dozen random scans over groups of shards that are written, merged and replaced, at random
retained numbers, against the model. Of five planted bugs it caught four: rows past the cut, serving a reader older than the
projection, a supersession one number late, and NULL text read as empty. Dropping ties with a sort's bound survived, since no run
had more matches than the first batch takes. It has its own test now. `ConcurrentShardTest` races scans with a writer and with rebuilds.

A projection that loses one row in seven was caught by the differential SQL tests, but not by `RandomPlansTest`: its cuts were all
rewound to before any projection was built. We had assumed that it covered them. It has a setting now that does.

## What is left

- **The whole join has not been timed on a quiet cluster against the commit before** (4c07f12). Three of our four cluster
  sittings did not end in time at a load of over 100, among them that of the old code. The other (150 joins/s, the first version) had 894
  answers replayed, all right. Scan threads still took roughly 7 to 10 CPU-ms a join there, so we cannot claim the 6.
- **The gain on a whole cluster is small at 300 joins/s.** On a quiet machine, b1e5c13 had a warm p50 of 10 to 12 ms and a p99 of 33
  to 42, on 9 to 12 cores, against 12 to 15, 44 to 65 and 9 to 13 for ab337c8. That includes [other changes](tail-latency.md), and is
  far less than the table of scans suggests. We have not found out why, and have not measured the highest rate.
- **The key look-up.** A third of a projected scan with 2,000 keys is finding their codes: five cache misses a key, on each node
  asked. Codes that mean the same on every node, or in both indices, would avoid it, and the encoding of the keys too.
- **`latest` grows with the number of keys.** Its scan of the orders need not, but every matching supplier's name and id still
  travel to the coordinator and out again. Fetching them last was not built.
- **Memory.** A projection takes about 60 bytes a row. `large` would need 2.5 GB a node for them, so a heap of 12 GB or more.
  With less, only some groups get one, and the rest scan as before. A cache that has once filled with cold columns builds none.

## Later

[light-joins.md](light-joins.md) goes on from here. Among other things, it reverses "by group and not by node".
[top-k.md](top-k.md) and [real-size.md](real-size.md) take up `latest` and memory.
[node-projection.md](node-projection.md) makes it one for a node at any size, off the heap.
