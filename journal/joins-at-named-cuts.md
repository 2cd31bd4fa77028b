# Joins by numbers at a named cut

**The problem** (K31). `month_end` was the one shape of [the wide mix](wide-mix.md) that lost: 238 and 259 CPU-ms on `slice`, where DuckDB took 27 to 34 on a frozen copy.
A named cut had no numbers and no join index, so 130,000 keys went as text, and every order of the window was tested against a Bloom filter. [Its profile was flat](named-cuts.md#a-join-key-does-not-fit), so trimming could not help.

| option | verdict |
| --- | --- |
| The node's own join index serves old cuts too | Its runs would keep every version that some pin sees, and each set would need the keys whose class has changed since: 6% after an hour, and all after a month. Every join at the newest cut would pay. Not built |
| A cheaper join by keys | By arithmetic about 80 ms at best, for spelling, hashing and testing. Not built |
| Each order's supplier as a column beside its segment | It costs by the window and not by the matches, and each merge needs the keys again. Not built |
| **Numbers and a join index of the pin's own** | Built, in [`shard.pinned`](../shard/src/main/java/io/cutline/shard/pinned/package-info.java) |

## Why it is small

Nearly all of the live machinery exists because rows change. At a pin none does.

- **A number is a row's rank by sequence number.** Every replica has the same, so there is no entry in the log, no epoch and no file. The ranks are a bitmap of 20 bytes for 64 rows. An origin filters its parts as any scan at a pin does.
- **The join index is one counting sort.** A worker asks the origins for their keys once, finds each row's place, and drops the keys. It keeps each row's position by rank, so a column that is wanted later can be copied from whatever segments and archives hold the rows by then.
- **It is behind `Numberings` and `JoinIndices`.** So no message is new, and paging, hedging, failover, semi and anti joins and exports are the engine's own. A node of level 8 would answer with its live numbers, so it needs level 9.

The numbers are in no useful order, unlike live ones. An order by the filter's columns would make each kind of filter build its own copy. The price is two cache misses for each member.

No plan counts on it: the planner still plans a named cut for keys, and the join is offered numbers afterwards. A decline there is not held against the statement, which may be running at the newest cut too.

## What each step gave

`slice`, on one untrained node with a heap of 8 GB and two cores of a crowded machine. After the cut came an hour's supplier changes, and 30 s of all writes. CPU-ms of the whole process for each query, over HTTP, with no writes beside it. Each row has the same queries in every column, and their answers were equal.

| | 7f302f4d | the index | and two faster loops |
| --- | ---: | ---: | ---: |
| `spend`, warm | 985, 1,153, 1,462 (20 queries) | 78, 83 (200) | 52, 55, 60 (200) |
| `spend`, the first | 21,900 | 39,700, just after a restart | 35,300, likewise |
| extremes and distinct buyers by status (3) | 2,440 | 177 | |
| `top` (2) | 5,465 | 160 | |
| `idle` (2) | 2,660 | 150 | |
| `leaders` (2) | 3,035 | 625 | |
| a left join for a week (1), which still goes by keys | 3,920 | 860 | |

Below `spend`, the first column is of a first use and the second of a second, so they do not give a ratio. The last row shows how much that matters.

- The origin's `country = ?` was 24% of the samples. Comparing eight packed codes in one word left a seventh of that. That serves every scan for one value of a narrow column.
- Listing each member's rows, reading them, testing them and finding their owners again was 25%. One loop that tests the packed value while it lists, after a loop that fetches, took a quarter off.

[On a quiet machine](wide-mix.md), beside writes, `month_end` took 30, 37 and 39 CPU-ms, DuckDB 26 to 29 and ClickHouse 53 to 65. That cut was under a minute old.

## What went wrong

A first version let only the replica that had selected some numbers fetch them. A fetch goes to any replica, so such joins fell back to keys. Every answer was right, and only an export that was meant to be interrupted, and was not, showed it.

## What stands in the way

- **At the real size it does not fit, and K31 stays.** The copy is on the heap, within a third of `columns`: 4 bytes a row and the bits of each column, or about 12 for `spend`, and about 55 bytes a key while it is built. For 250 million orders and 60 million keys that is 6 GB, on a heap that the live index fills. Such a node declines at once. That is arithmetic, and the real size was not run.
  It would take mapped files, with checksums, and a build that borrows the live index's dictionary or joins in partitions.
- **It still loses to DuckDB,** whose frozen copy is sorted by the filter's columns. Here about a third of the samples read members' rows, of which the window passes a quarter, and the rest is spread over the origin's scan and the sets' coding. Ordering each key's rows by the filtered column would spare most of the first.
- The first join pays for the build, on one thread.
- `_id`, `text` fields and nested tables of the larger index, a second join, and the look-up of a few keys still go by keys.
