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
