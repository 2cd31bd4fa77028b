# A set of keys as classes

## The problem

At the real size the suppliers' side of a `spend` took about 10 CPU-ms, and sent each worker 150 kB of bitmaps. A supplier kept its number when its rating changed, so the bitmaps filled with holes, and every
shard was renumbered each hour to clear them. Each renumbering had every worker rewrite a slab. On `standard` the cost was by the shard instead: 64 readers, numberings and sets for a few thousand keys.

A prototype had shown another way, on one process's arrays with one clock for all shards. A *class* is the suppliers that agree in some columns, and a set is some classes, plus and minus the keys that have just
changed. It left open what a class's code is when 64 shards never talk, and which point the exceptions count from when every worker is at another. This entry is about those. The origin still evaluates the filter at the cut for every query.

Times are from a machine at a load of 60 to 110. Trust counts, and no difference under a third.

## What a code is

| option | verdict |
| --- | --- |
| a small integer from each shard's own table | Every set and every worker would need a map for each shard and replica, which is the cost that we wanted to lose |
| an integer that the shards agree on | It needs a log above the shards, and a write would wait for it when it brings a new value |
| a hash of the value | Two values that collide on different nodes are seen together by nobody, and give a wrong answer |
| **the value's own bytes, which workers only compare** | Exact, and the same everywhere with no message. They sort as the values do, so a range lies together |

The last is opaque only by its use: a worker could read it, and never does. It gets a list of the codes that pass, and no predicate.

**Which columns make a class** was first to be the order of the origin's epoch. But each shard chooses its order by the scans that its own replicas saw, and keeps it unless another is twice as good, so 64 shards need never agree.
Instead a set names the columns that it uses, and each worker chooses its own in `ColumnDemand`: those of the most frequent sets, while the product of their values stays under 500,000. Columns that are picked from come
before ranges. A new column goes at the end, and one is dropped only for twice the gain. A worker that lacks a column declines, and the join starts over by numbers at the same cut. `ClassTries` then lets that kind of join try ever more seldom.
We considered having workers report their columns in each reply. It needs every relay to merge them, and saves one wasted round in 16 s for joins that are slow anyway.

## Where the exceptions count from

The prototype had origins send what had changed "since the point that workers have reached". To know that point takes an acknowledgement from every worker to every replica, and one slow worker then grows every set.

Nobody agrees on it now. The origin picks a *base*: where its shard stood two or three seconds ago, or later if that leaves more than 16,384 writes over all shards. It sends the members that were gained and lost between the
base and the cut. Each worker keeps a log of the changes that it has heard of, with their sequence numbers, and `Exceptions` undoes those after the base. So a worker may be ahead of the cut, and its layout anywhere in its log.
One that is behind the base asks, and waits a round trip. That happens after a burst or a lull, and costs only time.

**The changed keys are spelled, and not numbered.** With numbers a set needs the name and digest of each shard's epoch, which for 130 keys in 50 shards is as many bytes as their text. Spelled, neither a set nor the feed knows of
epochs, so a renumbering is no event for a worker's classes. It would not do for [ten times the keys](ten-times-the-keys.md).

**No digest guards the classes.** We had designed one, a sum over each number's class, against a shard that loses writes and uses their sequence numbers again. It tied the feed to epochs again. Two rules replace it. A set and the feed name
the index's history, which rises when an operator accepts a loss. And the feed goes no further than some cut has, or than the shard's floor, so a worker never holds a write whose loss could go unnoticed.

## What has no class set

| case | why | goes by |
| --- | --- | --- |
| `match`, or a column of many values | one class for each row. The limit is 8,192 values, and one for 16 rows | numbers |
| `NOT EXISTS` from the origin's side | We hoped to count members less those matched. A supplier with orders on two workers would count twice, and only numbers let the coordinator tell | numbers |
| exports, and joins that read the key or a name | each member needs its own row, and pages need places | numbers |
| a projection that can fail, such as `60 / grade` | the table has a row for each tag, even one that no member has any more | numbers |
| a result that outgrows a page | classes have no places to divide by | numbers |
| a named cut | see below | keys |

The first round of a top by sum does go by classes. Its bounds come back by key, and the candidates are then located.

## A node pays for each index

All queries at one cut share a `RecentChanges`, and the filter is tried on one table of the node's values. No query opens a numbering or looks at a shard. A set's exact size comes from a count for each class, which each shard moves
by the writes between cuts. At first the planner's estimate stood in for it, which made `keys_pushed` a guess and kept the planner from noticing its own mistakes.

## What it gains

[`OriginBenchmark`](../shard/src/test/java/io/cutline/shard/store/OriginBenchmark.java) with the arguments `DIR 4 24`: one node's four shards of 937,500 suppliers, after an hour of writes, with the CPU's caches emptied before each query.
It was run once, before sizes were counted. Its sets of classes are timed and not checked.

| on four shards | by numbers: CPU-ms | bytes | by classes: CPU-ms | bytes | changed keys |
| --- | ---: | ---: | ---: | ---: | ---: |
| `spend` | 1.5 | 9,900 | 0.20 | 1,450 | 20 |
| `top` | 0.9 | 1,300 | 0.18 | 100 | 0 |
| `threeway` | 1.0 | 7,900 | 0.20 | 760 | 19 |
| a range of `employees` | 7.3 | 117,000 | 0.52 | 43,000 | 2 |

The first query at a cut took 2 ms more, ten times a second at most. Numbers pay a part of that too, and we did not find out where the rest goes. The 0.2 ms is the same for 64 shards, since it is mostly cold code.
`employees` is served only where a worker has room for it among its columns, which beside Harborline's four it has not.

On `standard`, one node on two cores, `latest`, `spend` and `threeway` one after another with no writes, in alternate turns of 6 s:

| CPU-ms a query, everything included | turns |
| --- | --- |
| by numbers | 3.7, 3.4, 3.4 |
| by classes | 3.0, 3.0, 2.8 |

Selecting classes was 1.3% of a profile of the whole mix there, and finding their ids on the worker 2.3%.

## Renumbering

An epoch now ends only to keep its tail short: after writes to 14 to 21% of its rows, where it was 4 to 6%. That is about three hours at the real size. Workers learn a permutation, and rewrite nothing.
The price is at the origin, whose tail takes about 30 bytes a write by arithmetic, or 6 MB a shard, and in sets of numbers, which grow with it: `idle` went from 5 kB to 71 in the first hour.
A changed order stays for half an hour. With two filters taking turns, `NumberingTest` had four epochs without that rule, and has two.

## What went wrong at the real size

The first run with 60 million suppliers was slower than the build before: 58 CPU-ms a join against 25.6. The join index had been built before any set of classes had reached its worker, so its rows lay by numbers.
We found three causes by reading, and did not repeat the run between them.

- While the shards got their first numbers, those that were ready answered by numbers and the last by classes. The mixture made the join go by numbers. It now asks once more.
- The first load of classes takes a minute, and was by the columns of the first set alone. The build now waits for up to three loads, until no more columns are wanted. `ClassFollowerTest` failed without that.
- A table counted as broken for the moment of each change, so that upkeep could drop it in a burst. No test shows that race.

## Tried or planned, and dropped

- **Classes for sets of under 128 keys,** which go by keys. On `standard` it changed neither the share of joins by classes nor their CPU (2.7 and 3.0 ms without, 2.8 to 3.0 with). It is in commit 57906b58.
- **One index of words for a node,** in place of `match` in each segment. Binding words was 1% of the profile above. That run had no writes, and so few segments. It may be worth measuring again beside writes.
- **Named cuts by classes.** The origin's half is easy: the base is the cut, and the log reaches back. But a join index drops the rows that have ended, whenever it rewrites a slab. To hold its rewrites back for a named cut
  would leave 1.7% of all rows in tails after an hour, at the cost of every other query. To read the cut's own segments needs each row's key id, 1 GB a node, or 0.37 µs a row without. The way is for runs to keep the ended rows that a pin sees.
  Meanwhile a large scan at a named cut gets one Bloom filter, and is one pass where it was one for each batch of keys.

## Tests

`ClassAgreementTest` holds each set, as a layout would expand it, against a plain loop. Its replicas lag, restart, renumber and lose writes, and its worker is ahead, behind, or folding late. `ClassJoinTest` runs the engine's shapes on real join indices and on plain loops.
Three bugs were put in by hand, and the first test failed for each: no exception for a change that the layout has yet to fold, a base that is off by one write, and no check of the history.
