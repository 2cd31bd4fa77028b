# Ten times the keys

A design and a model. None of it is built.

## The problem

Every worker holds every key of an origin: its text in a dictionary, the id of each number, its class, and its home in the layout. That is about 68 bytes a key, or 4.1 GB for 60 million suppliers.
For 600 million it is 41 GB on each node, beside 13.5 GB of rows, and more nodes do not help.

## The model

[`key_memory.py`](../harness/scripts/key_memory.py) is arithmetic. It keeps 500 million orders on a node, so 40 billion take 240 nodes in 80 sets, and it scales the writes with the data. Orders follow Zipf 0.9.
The bytes for each key are estimates from the arrays' types, and were not measured at this size.

| a node holds | 60 million keys: GB of memory | 600 million: GB of memory | GB of files |
| --- | ---: | ---: | ---: |
| A. every key, as today | 4.1 | 40.8 | |
| B. every key, with the text in a file | 1.2 | 12.0 | 28.8 |
| **C. as B, with homes only for keys that have rows there** | 1.1 | **6.6** | 28.8 |
| D. only keys that have rows there | 3.4 | 10.1 | |
| E. as D, with the text in a file | 1.0 | 3.0 | 7.1 |
| F. ids from a directory that the nodes share out by hash | 1.4 | 5.2 | |

We had guessed that holding only a node's own keys would be the answer. It is not: orders are routed by `_id`, so 500 million of them touch 50 of 60 million keys, and 148 of 600 million.

## What each costs besides

**D and E must ask about every key that is new to the node.** That is 21 of 100 new orders, or about 180 a second on each node. Suppliers are routed by `_id` too, so no shard is known to have the key, and each
batch goes to all 80 sets of origins. Until the answer comes, the row has no class, and a join at a cut that has it must wait or decline. That puts a round trip to every origin between a write and the next query.

**F makes the directory a shared thing that cannot be dropped.** If one part of it is lost, its ids mean nothing, and every join index of the cluster must be built again. Rule 1 of
[the tour](../docs/architecture.md#rules-for-new-code) asks that any cache can go at any moment, by itself.

**B and C keep today's protocol, and move the cost to the disk.** Text is needed for three things:

| text is needed to | times a second on a node | reads that miss the page cache |
| --- | ---: | --- |
| find the id of a written order's key | 2,400 | up to about 1,500: a slot and a spelling for the third whose keys are cold |
| find the ids of the origin's changes | 10,000 | **20,000, since suppliers change evenly** |
| find the ids of a set's changed keys | 1,300 for each `spend` | the same keys as the line above, a second earlier |

The first is within an SSD's means. The other two are not, and they are the one thing in [sets of classes](class-sets.md) that stands in the way: both spell their keys. The cure is to send a key's number beside
its text, and to look the text up only for a number that the worker lacks. `RecentChanges` and `ClassFeed` have the number at hand, so it is an added field.

## The choice

C, in this order. Each step is of use at today's size.

1. The dictionary's text, ends and table go into checked files of 2^18 keys that a node maps. Its hash needs a seed that is saved with them. A restart then reads no keys, and the heap falls by 2.9 GB.
2. The feed and the changed keys name numbers.
3. Homes are given only to keys that have rows. A key without one needs only its class, for the day that it gets a row.
4. A new node copies those files from any other, 29 GB, instead of having 600 million keys spelled and hashed.

It fits 32 GB only just: 13.5 GB of rows, 6.6 for keys, about 6 for the heap, and the rest as page cache for hot keys' text. Machines of 64 GB are the sensible size.

## What else grows

| | 60 million | 600 million | |
| --- | ---: | ---: | --- |
| changes that a worker follows, a second | 1,000 | 10,000 | about 0.4 MB. Its log of 4 million then reaches back 7 minutes, and not 70 |
| polls that a node sends and answers, a second, with the origin on every set | 8 | 80 | beyond this they should ride the cuts' tree |
| changed keys in a `spend` | 130 | 1,300 | a base of one second, and not two or three, would halve them |
| classes | 164,000 | 164,000 | they follow from the columns' values, and not from the rows |
| numbers in a `search` or an `idle` | 30,000; 3 million | ten times that, to each of 80 sets | these grow with the square of the cluster, and become the limit after memory |
| ids | fit an int | fit an int, but `Dictionary` stops at 2^29, which is 537 million | its table must be divided |
