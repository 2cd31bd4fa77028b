# Keys as numbers

## The problem

A join's keys went to every worker as text, at about 32 bytes each. Each worker made a string of each, hashed it and looked it up, which was [150 to 200 ns a key](node-projection.md#what-is-left).
A query of the real size has over a million. On small machines the same bytes were most of a request. A stand-alone experiment had shown that dictionary numbers would remove most of both.

## The design

- **A keyword travels as its number in its origin's dictionary,** which is that of the node that read it from a shard. A dictionary has a random name for its lifetime, so a name and a number
  spell one text for ever. A restart or a replaced dictionary is simply a new name.
- **Every node that a list reaches translates it,** coordinators and relays too, into its own dictionary of the field that the keys will meet. It fills the translation by entering the real text in
  that dictionary. Equal codes are then equal texts, so the join table is chained, probed and grouped by codes, and two origins that have the same key need no special case.
- **A node asks for text only from the node that gave it the numbers.** That node has just translated them, so it can answer. Nobody gains a peer, and the origin may die once its page has arrived.
- **Whatever goes wrong, the same keys go again as text:** no room in the dictionary, a translation dropped meanwhile, or no answer. To the exchange that is a resend, which it had already.
- **Workers name a key by its place in the list.** They join, group and reply by place, and the text is put back before the first step that reads it. A semi or anti join's reply is a packed list of places.
- Whole numbers in any batch are packed in blocks of 128, as gaps where that is shorter. A column of few values goes as those values and packed codes.

Numbers are used for a table with one key that is a stored keyword, about 128 keys or more, and a build index that is no larger than the other. Computed and composite keys, and keywords of over 256 bytes, go as text.

### Whose numbers

| numbers of | translations on a worker | why not |
| --- | --- | --- |
| the coordinator | one for each coordinator | With 1,000 coordinators and 400 workers, 400,000 pairs would each have to learn 60,000 keys |
| each hop | one for each node that sends to it | The same, for relays |
| **the origin** | one for each replica's node of the build side | |

Only the last was built. It does not depend on who coordinates, and all coordinators warm the same translations. For the same reason replies use places and not the workers' own numbers.

### Warming

A list that has unknown numbers waits for just those. If its translations were not empty, lists evidently differ, and the node then reads ahead with nobody waiting: eight texts for each key of the list, and
65,536 besides, while its dictionary takes less than the room that is left. A number that a node first knew in the last 16 s travels with its text, and makes the receiver catch up.

We first fetched only what was lacking, and 8,192 more. With 60 million suppliers the translations were half full after 200 queries, so that every query still waited. In that run a coordinator that had only
suppliers also entered its own keys in a second dictionary, and ran out of room. Such a node now uses the dictionary that it has.

At first a key counted as new if its *text* was new in the sender's own dictionary. But a supplier may take a domain that some order has had for long, and that number is news to every worker. On four nodes under
`standard`'s writes, a warm node's lists still waited 37 times in 50 s. Counting by the number, they waited 0 times (one run each). Among 400 workers, nearly every join would have met one such wait.

### Bounds

Translations count as part of their dictionary, in the memory pool. Other nodes' keys stop entering before a node's own do. A translation that is unused for 15 minutes is dropped. A dictionary is replaced
once it has over twice the values that can be in use: its own rows, and for each translation twice its origin's rows at most. The origin's *translations* are left out of that, or two dictionaries could keep each other's dead values.
Dictionaries are still on the heap, as bytes in large arrays.

### The first groups by a sum

For `GROUP BY key ORDER BY sum(...) DESC LIMIT k` over 20,000 keys or more, each slice of a scan gives its 64 + 4k largest sums, and a threshold that no other exceeds. That bounds every key from above. The keys with the
highest bounds are joined exactly, in a second small scan, and the answer stands if its last row is strictly above every other bound. Otherwise the whole join runs, so evenly spread sums cost up to twice as much.
A negative sum counts as 0, a NULL that sorts first as infinite, and a key that the table has twice counts twice. Sums of doubles and numerics, and rising orders, send all their groups, by place.

## What it gave

`explosion` on six virtual machines of 4 cores with 2 GB heaps, no replicas and no writes. Each figure is the median of the last six of twelve runs, in ms, and in brackets the megabytes shipped.
Before (f5f98ea) and the first version ran on one set of machines, and the last two columns on another, **so only compare within a pair**. The later builds have other changes too. All four gave the same answers. [The raw lines](../results/keys-as-numbers.txt).

| 2,000,000 keys | before | first version | c568d84 | fd7a789 |
| --- | --- | --- | --- | --- |
| by a column of the suppliers | 394 (52) | 284 (16) | 225 | 133 (15) |
| by a column of the orders | 381 (51) | 242 (26) | 161 | 160 (26) |
| `NOT EXISTS`, suppliers kept | 499 (50) | 212 (6.5) | 98 | 99 |
| `EXISTS` | 430 (50) | 193 (6.5) | 97 | 102 |
| `IN`, orders kept | 2,436 (102) | 523 (8.6) | 271 | 255 |
| `LEFT JOIN`, suppliers kept | 523 (54) | 303 (8.1) | 131 | 142 |
| top 20 by a sum | 562 (69) | 433 (24) | 280 (7.3) | **341** |
| `count(DISTINCT key)` | 619 (65) | 447 (21) | 351 | 237 (7.1) |
| 9 million matches | 730 (352) | 287 (14) | 130 | 131 |
| `LEFT JOIN`, orders kept | | | | 296 (18) |
| `NOT EXISTS`, orders kept | | | | 280 (7.9) |
| **the first query after the load** | **2,649** | | **4,309** | |
| the first with another 1.8 million keys | 1,473 | 1,231 | 1,271 | 1,381 |

The last row of joins was checked by arithmetic, and the one above it against nothing at this size. A key takes 0.5 bytes to each worker, and 1.3 with its category. That is a third of the dictionary; one key in fifty takes about 1.2.

- **Warm, the aim of 300 ms is met,** but for the top 20 in one run of two. `FULL JOIN` was not timed: its probe side's keys still come back as text.
- **The first time is slower than it was, and far from the aim of 1 s.** (The old build took 3,290 on the second set, beside an export.) It builds the columns, as before, and now also brings every key's text to every node, which a Bloom filter did not. We did not build a
  filter for the first time and numbers later. It would only move that second to another query.
- **The export did not reach 3 million rows a second.** On the coordinator's machine, 8.9 million rows came at 1.6 to 1.8 million through pgjdbc, and 2.3 to 2.5 to a client that only counts. Its keys still go as a filter,
  since [a chunk may be resumed on another node](exports.md), whose table has another order. Our run of the old build overlapped other queries, so we have no clean figure to compare.

`standard` on the same six machines, at 300 joins and 20,000 writes a second, with c568d84. Four runs alternated, each on a fresh cluster, after a minute of load. About 80 answers of each were checked.

| `cutline.key_numbers` | CPU-s of all nodes in 30 s, writes included | p50 / p99 ms |
| --- | --- | --- |
| `off` | 278, 301 | 15.1 / 51, 16.3 / 56 |
| `auto` | 251, 304 | 12.5 / 39, 16.4 / 57 |

So it is no dearer, and one pair in two shows a gain. `off` still has the packed batches and the places. We ran nothing here on more than six machines.

On shards of real size those filters are dear: with 75 million orders, an export of 2.3 million rows took 5.6 s. So a join that gives its rows is no longer divided if its keys can go as numbers and
the other side has over 32 documents for each. **The 32 is a guess, and we have not timed this at that size.** `explosion` has 10, and is divided as before.

## Where it differs from the experiment

| it had | here | why |
| --- | --- | --- |
| the coordinator forwards the bytes unopened | it translates them, and builds the table | Repeated keys must fall in one batch, any kind of join must work, and somebody who outlives the origin must be able to spell them. Not measured against the other |
| a bit for each place in a reply | packed places | One form for every grouping. A reply from a projection is in rising order, and takes a few bits a match |
| one round for the first groups | two | The second is small, and needs no worker to keep anything |

## What failed

- Each row first carried a reference to its origin's name. Filling and copying those arrays was 7% of a node's CPU, and the collector took 34%. Origins are now kept by the run. With others' changes to the collector, its share fell to 10 to 16%.
- Groups chose between an array and a hash table by their first batch. Two million codes that came scattered stayed in the hash table. They now try the array again each time that they double.
- A place was at first carried through a whole sort. The step that puts the text back could then come between that sort and a rank, which a relay repeats together. We saw it by reading, when ranks were added.
- The first planted bug for the fault check was not caught at a light load, where few joins have 128 keys. It is now run with numbers forced on.

## Tests

`-Dcutline.key_numbers=on`, `off` and `random` force numbers, forbid them, or drop dictionaries and translations at random. `StrainedTest` compares all three with PostgreSQL, and `RandomPlansTest` with its reference.
`KeyNumbersTest` runs the exchange's simulated faults with real translators, in both directions and through relays. `TopGroupsTest` has negative sums, NULLs, ties and repeated keys, and caught four bounds that we broke on purpose.

The planted bug `names-survive-restart` lets a translation outlive its origin. The simulation catches its like, and `bin/cutline check` found 61 wrong answers with three kills, and none with three pauses.
Without it, `check --term-cap 40` found no violation with `on`, `off` or `random` (two kills and a pause, about 3,000 joins replayed; one run each, and two of `random`).
