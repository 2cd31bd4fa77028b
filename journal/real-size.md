# Ten times the data, and shards of real size

## The problem

Cost should follow the answer and not the index. From `standard` to `large`, `latest` may cost three times the CPU and the
aggregates ten times. On `slice`, what grows with the data must be off the heap or under a budget. Neither profile had been run on
a cluster.

## How it was measured

- `standard` and `large`: six virtual machines of 4 cores and 16 GB, about 1 ms apart, three copies, and a generator on a seventh. The
  heap was the default 8 GB for `large`, and 2.5 GB for `standard`.
- `slice`: four nodes and the generator on one virtual machine of 8 cores, one copy, the default heap of 3 GB. Each node had one shard of
  8.25 million orders and one of 940,000 suppliers.
- Always the cache off, and 20,000 writes a second: `bin/cutline bench --skip-load --query NAME`, one query at a time, after a warm-up
  with the mix.

A query's cost is the CPU time of the threads that read, plan, scan and send queries, from `/proc`, over the joins done. It leaves out
the collector, which took 0.5 to 0.7 cores on `standard` and 0.6 to 1.1 on `large`, writes included. We began by subtracting a run of
writes alone from the nodes' whole CPU, but merges and the compiler moved that by more than some queries cost. The machines'
speed drifted by a fifth or more from one quarter of an hour to the next. Everything is in `results/real-size.txt`.

## Where it began

Both profiles loaded and gave right answers on 6be2ca6, with default settings. By subtraction, `latest` cost 7.6 times as much on
`large` as on `standard`, and `spend` 11 times. `threeway`, first measured some changes later, cost 26 times.

## Where it is

8011dc5, CPU-ms a query, from one run of 15 s each:

| query | `standard` | `large` | ratio | target | ratio on 2e7fd22 |
| --- | --- | --- | --- | --- | --- |
| `latest` | 6.9 | 20.4 | 2.96 | 3 | 2.7 |
| `spend` | 9.4 | 76.4 | 8.1 | 10 | 7.8 |
| `top` | 6.8 | 40.1 | 5.9 | 10 | 6.5 |
| `search` | 6.0 | 10.0 | 1.7 | 10 | |
| `threeway` | 14.2 | 124.5 | 8.8 | 10 | 26 |

**`latest` is on its target and no better, well within the noise.** All the ratios are helped by some 5 ms that any join costs on
this network. On one machine that part is smaller, so the ratios would be higher. `idle` and `buyer` were not timed alone on `large`.

`slice` (ba796ec). A shard here is one of orders with one of suppliers. Keys and bytes are means of 100 queries, or 30 for `idle`,
and the bytes include what a node sends to itself. Those queries drew their buyer evenly, so its bytes are low.

| query | CPU-ms | a shard | p50 / p99 ms | exact or filtered keys | orders visited | bytes shipped |
| --- | --- | --- | --- | --- | --- | --- |
| `latest` | 29 | 7.3 | 12 / 46 | 1,100, and a sketch | 124,000 | 1.7 MB |
| `spend` | 211 | 53 | 68 / 406 | 76,000 | 3.5 million | 10.6 MB |
| `top` | 137 | 34 | 52 / 115 | 37,000 | 2.4 million | 5.9 MB |
| `buyer` | 12 | 2.9 | 3.5 / 72 | 48 | 185 | 10 kB |
| `search` | 15 | 3.8 | 7 / 35 | 1,900 | 18,500 | 270 kB |
| `idle` | 419 | 105 | 94 / 514 | 187,000 | 6.8 million | 11.3 MB |

The writes alone took 0.8 cores. After a full collection a node held 1.07 GB, which is **117 MB for a million documents**. Of that, 102
were columns, postings, dictionaries and the suppliers' projections, all under the budget. A million documents took 282 MB of disk.

These do not scale by the count of shards alone. About half of `spend` is paid for each key on each node, and Harborline has
sixteen times the suppliers.

Over two minutes of the mix at 8 joins a second, with merges under way, the p99 of each ten seconds lay between 137 and 578 ms. The
highest was one `idle`. The slowest `latest` took 100 ms. We saw no spike, but did not catch a merge of the largest size on purpose.

## What changed

`latest` has [its own entry](top-k.md).

**Workers join by place.** A scan for a list of keys has matched each row to its key already. The join then built a hash table of the
same text and compared it again, which was 27% of `spend` on `large`. The scan now hands out each row's place in the list. Switched
every ten seconds in one run, in CPU-ms of `spend`:

| profile | on | off |
| --- | --- | --- |
| `standard` | 10.6, 10.2, 9.1 | 11.1, 11.4, 11.3, 11.1 |
| `large` | 87, 86, 85, 97 | 116, 116, 125 |
| `slice` (60 queries a window) | 290, 163, 153 | 243, 255, 252, 203 |

**A second long list is not sent.** On `large` a tier has 66,700 buyers, just over the cap of 65,000. So `threeway` scanned everything
twice, in pieces that had no projection, and led with the buyers because theirs was the longest list. Such a list is now left to the
join if the first list passes fewer rows, and a scan leads with its most selective list. Switching that and the join by place gave 174
to 224 ms against 358 to 383. Finding the buyers by hash was then 30%, so whole numbers that lie close together are found in an array.

The rest were chosen from profiles, and not timed alone:

| change | why |
| --- | --- |
| A projection covers a whole group, of up to 16 million rows if the budget allows | A quarter of a group of `large` has under three rows to a key, so nearly every row was a cache miss in each column |
| Keys are looked up 256 at a time, and a slot holds a fingerprint | With 65,000 keys, what one step had fetched was gone before the next. The look-up went from 30% of `spend` on `slice` to 19% |
| Postings are chosen from a sample of the blocks | Testing every block's dates first was 14% of `buyer` on `slice` |
| A page of 64 rows lists its supersessions | Scattered deletes touch every page, which made it 8 bytes for each row of the index, outside any budget |
| A commit names the columns in use, and a shard that opens builds them | The first queries after a restart of `slice` took up to 13 s |

The last is only half a cure. The building is in the background, so the shard is served meanwhile. And with the columns built, a
cluster that had just restarted and was offered 50 `latest` a second still fell 6 s behind. We suspect the cold compiler.

## When the columns do not fit

They used to be dropped, and built again by the next scan. Now they move to native memory, under a second budget of half the heap's size, and
are dropped only beyond that. The heap comes first because it has huge pages. `slice` on heaps of 1.5 GB, 4 joins a second, one run each:

| | p50 ms | p99 ms | cores | cached on the heap | outside it |
| --- | --- | --- | --- | --- | --- |
| dropped and built again | 34,041 | 49,249 | 7.6 | 664 MB | |
| moved | 27 | 241 | 2.4 | 485 MB | 476 MB |

`large` on heaps of 3 GB, which a local cluster gets by default, kept 1.1 GB on the heap and 1.5 outside. The mix then cost 79 CPU-ms a
join, against 49 on 8 GB, with a p99 of 187 ms at 30 a second. That nearly filled both budgets.

The first version (7e2b9ac) moved them to mapped files, which need no budget at all. Then [a fault check](rotting-files.md) showed that a
damaged disk gave wrong answers through Lucene's mapped files. Ours had no names, so that check could not have reached them, but a page
read back from a bad disk would have been just as wrong. Nothing tells a program when a page is read back, so we gave the files up (052ec3f).

Projections cover the whole of a real-size shard only on a heap of 6 GB or more. There `top` took 95 to 114 ms, against 137 without, in
different runs. That is little for 400 MB a node.

## Tests

The benchmark replayed 127 answers on `slice` (ba796ec) and 108 on `large` (8011dc5, heaps of 3 GB), and all were right.

We planted two bugs: places that ignore their key batch, and moved codes that lose their base. `KeyExplosionTest` caught the
first and `ShardPropertyTest` the second.

## What is left

- **The cliff has moved, and is not gone.** Columns and dictionaries beyond about nine tenths of the heap's size are dropped and built in turn, as in the table above.
- **Dictionaries are on the heap,** at about 90 bytes a value, under the budget. All of Harborline's 60 million domains would take 5.4 GB
  on a node. A full one means slow reads through Lucene.
- Each row still keeps about 6 bytes on the heap outside the budget, for its sequence number and the filter of ids, and each dead row 8 or more.
- Loading took longer on the last commits than on 6be2ca6: 233 s against 137 for `large`, and 171 against 136 for `slice`. Those are single
  runs an hour apart, with many changes between, and we did not find out why.
- Heavy aggregates make many strings. `spend` at 10 a second on `slice` once overloaded its 8 cores, with 14 s of pauses in all, over 20 s on four nodes.
