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
