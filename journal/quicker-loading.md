# Quicker loading

**The problem.** Three replicas of an eighth of Harborline took 22 minutes to load. On a real node 38% of the CPU went into flushes and 28% into merges.

Figures are CPU-µs a document, from one profile each of one node on five cores, loading four real-size shards. The machine was quieter for the second: handling HTTP, which did not change, took a quarter less.

| | b6c57f5b | with all three changes |
| --- | ---: | ---: |
| flushes | 8.4 | 4.8 |
| merges | 6.6 | 2.8 |
| applying | 1.8 | 1.2 |
| the whole node | 25 | 15 |

**Side by side the gain is smaller.** On a quiet machine, an untrained node on four cores loaded 8.72 million orders in its first 55 s, against 8.13, as the medians of three alternating runs.
With the start, the compiler and the client, that is 21.5 CPU-µs a document against 26.3. The cores were not all busy, and so short a load has few merges. Three replicas were not timed.

**Each row is merged once.** A group's log is checkpointed at 128 MB, which with 15 shards makes segments of 35,000 rows, and four levels of merges. For 30 s after a large flush, a shard waits for up to 48 segments instead.
So the last merges come up to 90 s after a load.

**Counted-up ids skip segments.** With 48 segments, each new id would pass 24 filters on average, and nearly one of them by chance. A segment records its greatest id, by length and then by bytes. Random ids gain nothing from that, and by arithmetic lose a third of what the merges gained.

**A flush does not go through Lucene's buffers.** Half of it was `IndexingChain`, with 275 ns for each word. A `Draft` keeps plain arrays, inverts them by counting, and is handed to `addIndexes`.
It keeps every use of a word, so a memtable with a wide document still goes the old way.

## Not gained

An update read its document twice, and reads a narrow one once: 23 µs against 40 on another day. A `GET` took 19. A third of that is waiting for memory, in some twenty blocks of a dozen columns, so the 8 of whole sources is out of reach in this layout.
The cost of steady writes was not measured again.

## Less work in a flush

fc40d21f takes a sixth off a flush: 5.5 CPU-µs a document against 6.5, side by side in `StorageBenchmark` on busy cores, once. The format is the same.
The parts are from those two runs' profiles, in CPU-µs a document.

| | before | after |
| --- | ---: | ---: |
| plain words go to the draft as bytes, and only new ones to `Crowding` | 0.84 | 0.52 |
| a draft's keywords are written without Lucene's map of ordinals | 0.82 | 0.58 |
| a repeated shape is kept and looked up once, and texts skip the merge's iterators | 0.82 | 0.67 |

`repro/checks/time_loading.py`, untrained, on ten cores of a machine that ran only that and [the steady writes](cheaper-writes.md#measured-again). The builds took turns, and the host held up the very first run.

| | 10d010e9 | cf0c4b70 |
| --- | --- | --- |
| loading 8.3 million orders, s | 74.3, 58.0, 57.4 | 56.2, 50.1, 52.4 |
| documents a second a core | 39,600, 49,400, 49,100 | 47,300, 52,800, 50,200 |
| killed just after that, from its start to green, s | 3.9, 6.2, 6.3 | 7.2, 3.7, 4.1 |
| a wiped replica, from its start to green, s | 8.3, 10.5, 8.5 | 11.2, 8.8, 9.1 |

One shard waits for its one flush at a time, so it loads a tenth sooner. The gain for each core is within the noise.

**`GET` was left,** at 17 µs in that shard, 10 for a supplier and 1,200 by the clock when cold. We had meant to keep the blocks' heads on the heap. But a head costs three times as much as the value that is read
next, so we take the cost to be that of first touching the page, which would only move.

## One large node

`slice` took 235 s on 24 cores, and kept three busy. **The first cause was the benchmark's loader,** which had three bulks under way for each node and waited for their answers. It now has at least twelve for a large table.
With that loader and the same server, 6.5 cores were busy. The second cause was that a group's log is applied by one thread.

The shares are of one node's CPU, from one profile each on four busy cores, before and after.

| change | before, % | after |
| --- | ---: | ---: |
| an action line of a known shape is compared and not parsed, lines end by eight bytes at a time, and items are charged 32 at once | 8.1 | 3.1 |
| an applied item's reply is a frame with its id and numbers put in | 5.9 | 2.7 |
| one bound on the ids of all segments, in place of up to 48 | 2.2 | under 0.5 |
| a flush hands values to the draft without Lucene's fields, and its texts are read in place | 35 | 33 |
| twelve bulks under way: the collector copies more | 4.5 | 10 |

**The flush was a wrong guess.** The objects for fields stood out in the profile, but most of their time was the wait for the document's bytes, which only moved.

- **An entry of 1,024 writes or more is applied by several threads,** a shard at a time. A commit already records each shard's place in the log, so a crash may fall between any of them.
- **Writers were paced as if one flush ran,** while four did. Those pauses were at least a fifth of the applying thread's time, on starved cores. While the node's memtables have room, the pace now goes by all flushes under way.

Three alternate runs on a quiet machine, with 24 cores for one untrained node, and the new loader for both. Each was ended after 75 s. The second build lacks the change of pace.

| | e3577a30 | with the rest |
| --- | --- | --- |
| documents a second | 311,000, 342,000, 346,000 | 414,000, 442,000, 465,000 |
| documents a CPU-second | 48,500, 51,800, 51,700 | 59,600, 61,300, 64,500 |

**The aims, 90,000 a CPU-second and 50 s, are missed.** A document still takes 16 CPU-µs: about 4.5 in its flush, 2.3 to be applied, 2.1 in HTTP, 1.6 in merges, 1.5 on its way to the log, and 1 each for the collector and the compiler.
No method has over 3%. A write is about ten objects, which five threads touch in turn, and each word is split and hashed for its postings, again for its code, and again in a merge.
The aims need a bulk that stays bytes from the socket to the memtable, and merges that copy codes.
