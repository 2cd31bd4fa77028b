# Lean segments

## The problem

An order took 279 bytes, of which 184 were its source and 42 its description again. Its entropy is 26. So the full size fitted only with one replica on 80 machines, where no node may die and every key goes to all 80.
The aims were 52 bytes an order (60 after an hour's writes), 50 a supplier and 90 for an untidy order, with flushes and merges no dearer, and a `GET` of 15 CPU-µs.

**The bytes are met. `GET` is not: it takes three times as long as it did.** Flushes of prose and of untidy documents are up to a quarter dearer. [The manual](../docs/performance.md#bytes-on-disk) has the layout. Commit 886b2548 has the earlier one.

## Options

A spike tried these on 1.5 million orders, each by itself.

| | bytes an order |
| --- | ---: |
| as it was | 279 |
| the source in Lucene's stored fields: LZ4; deflate | 195; 159 |
| the source under zstd with a dictionary: alone; 16 together | 172; 156 |
| the source rebuilt from shapes and columns | 95 |
| text as coded words; hashed and packed ids; coded keywords; numbers along a line | 247; 269; 274; 276 |
| shapes and those four | 46 |

No compression of the source can get below 95, since the columns remain.

## Where we left the spike

- **A shape is a string for each row, and not an entry in a table.** The spike numbered whole shapes, and kept a source whole once a segment had 1,024. Ten optional fields make that many, and a merge would have had to count and rewrite them.
  Here the residue stays inside the shape, and the text coder finds what rows share: whole runs, then groups of slots, slots, words and pairs of bytes. Its table has a fixed size, which is the cap, in merges too. A rare shape costs a few more codes. A run ends
  between an array's elements, so no length is a new one. Merges know nothing of shapes.
- **The cutter knows no mapping.** It looks for a column by the value's path, guesses a style from the text, and tries it. So the same code converts old segments, whatever their fields were parsed as, and options such as `ignore_above` need no thought.
- **Shapes are cut at the flush.** Memtables keep the source, so recent documents are still a copy to read, and dead rows are never cut.
- **Escapes are styles too.** In the spike one line break put a whole text in the residue, so most prose would have been stored twice.
- **One space between two words takes no code,** which halves the vocabulary. Codes come from a sample of at most 1 MB, so a merge streams. Only the table of ids is built on the heap, at 12 bytes an entry.
- **No table of frequent numbers.** Doubles with few decimals are packed as their digits, which serves ratings and prices alike.
- **A codec of our own, and not a format for each field.** One file holds all the columns, and an old segment is told by its fields.

## Before and after

`StorageBenchmark`, with 886b2548 running at the same time on three shared cores of a busy machine. One run each. Bytes are exact, and times good to about a third. Flushes and merges include warming the columns. Times are CPU-µs.

| | bytes | flush | merges | `GET` | update | scan of `_source` |
| --- | --- | --- | --- | --- | --- | --- |
| 8.3 million orders | 279.3 → **46.3** | 10.0 → 8.0 | 8.2 → 6.1 | 7.7 → 26 | 12 → 40 | 0.16 → 2.8 |
| after an hour's writes | 282.2 → 46.9 | | | | | |
| 160,000 orders, written in 60 small flushes | 319 → 62.7 | 12.5 → 9.6 | 15.9 → 11.7 | 4.3 → 16 | 20 → 40 | 0.18 → 3.1 |
| suppliers † | 219.4 → **36.9** | 14.2 → 14.3 | 9.2 → 7.4 | 5.1 → 19 | 12 → 33 | 0.14 → 3.6 |
| untidy orders † | 394.2 → **70.9** | 13.4 → 16.6 | 12.0 → 10.0 | 9.3 → 28 | 19 → 57 | 0.15 → 3.1 |
| `dict-gcide`, 126,000 entries † | 663 → 182 | 49 → 60 | | 9.0 → 19 | 42 → 40 | 0.46 → 3.8 |
| `fortunes`, 14,000 † | 442 → 131 | 89 → 112 | | 13 → 39 | 36 → 105 | 0.96 → 4.1 |

† Before the last four changes of the next table. Afterwards, and not side by side, the first three flushed in 9.9, 13.9 and 55. The two runs of prose are short, and much of their time is a cold JVM's.

On the 8.3 million, opening fell from 2.5 to 0.3 CPU-s, since it reads the files once and walks no ids. Loading `domain` went from 359 to 380 ns a row, and the numbers from 24-34 to 23-28. Finding an id, which is what a replay asks of segments, went from 6.6 to 8.3 µs with its conflict, and in the
smaller shards mostly fell, by up to a third. With the files dropped from the page cache, a `GET` fell from 3.5 to 1.0 ms, and a scan of `_source` rose from 0.4 to 3.2 µs a row. The host may still have cached them, and read-ahead covers more of a smaller file, so a slow disk may judge otherwise.

## Each change by itself

Taken out one at a time. Bytes are of 1.5 million orders. Times are medians of 15 turns in one JVM, on 100,000 orders with one merge, and their quartiles lie about 15% to either side.

| without | bytes | flush, µs | merge, µs | loading a number, ns |
| --- | ---: | ---: | ---: | ---: |
| nothing | 47.1 | 6.2 | 2.1 | 13 |
| shapes: the codec alone, on whole sources | 106.4 | 7.5 | 4.9 | 13 |
| codes for keywords | 53.8 | 5.6 | 1.6 | 14 |
| trying a repeated shape before cutting | 47.1 | 7.3 | 2.2 | 17 |
| splitting plain ASCII ourselves | 47.1 | 6.8 | 2.8 | 12 |
| telling Lucene that a merge keeps every entry | 47.1 | 6.2 | 2.5 | 13 |
| unpacking a block at a time in scans | 47.1 | 6.8 | 2.6 | 17 |

The last three are within the noise, as the columns that they cannot affect show.

**Coded keywords are the real trade.** Without them `domain` loaded in 344 ns a row and not 461, `GET` took 10 µs and not 17, and a scan of `_source` half the time. But 53.8 misses the aim, and those costs are paid once for a segment, or rarely.

## Converting

A conversion is a merge of one segment, whose reader shows Lucene the new fields. So commits, crashes and giving way to queries are Lucene's and the merges' as before. The copy is read back from its file and compared before Lucene may adopt it.
A real-size shard took 87 CPU-s in a heap of 1 GB. With a planted fault in the copy, the merge was abandoned and the original served on.

`ConversionTest` fills the disk at every step of converting a shard that ba9da66c wrote, and then cuts the power. By hand, real nodes of ba9da66c and 886b2548 were each given 297,000 documents of prose on a small tmpfs. This build was killed in one conversion, and had
its disk filled in the next. Every source was the same after each step, and both older builds then refused the folder with no file changed.

## What failed, and wrong guesses

- **Filters on `_id` found nothing** in the first try. A segment took the new field's name to mean that ids were a keyword with no values. `ShardPropertyTest` caught it.
- **The property test passed with the comparison taken out.** Its sources were so varied that no shape came twice, so the one path that leans on the comparison never ran. It now repeats sources, and fails under every seed without it.
- **We expected a cold `GET` to get slower,** with a dozen pages for one. It was the warm one that did. Most of its time is some twenty checked blocks, each a few misses of the CPU's cache. Keeping the blocks' heads on the heap would save about a third, by the profile, for a byte a row.
- **Writing segments straight from the memtable** was not built. Lucene's indexing chain is two fifths of a flush, so that is where the next microseconds are.
- **The threshold for garbage stays.** An hour's writes end 1% of a real-size shard. Halving the threshold would double the rewriting, to save 10% of the disk after days.

Longer runs found nothing: 1,500 seeds of `SourcePropertyTest`, 2,000 of `SegmentCodecTest` and ten million of `ShapeTest`.

## The layout at 10d010e9

| | how it is stored |
| --- | --- |
| the source | as its [*shape*](../shard/src/main/java/io/cutline/shard/shape/Shape.java): the text, with a *slot* in place of each value that a column spells back exactly. Stretches that many rows share are stored once for the segment |
| numbers, dates, booleans | [in blocks of 512](../shard/src/main/java/io/cutline/shard/codec/NumberBlock.java), as distances from a line, in the bits that they need |
| `text` | under [a Huffman code](../shard/src/main/java/io/cutline/shard/codec/CodedTexts.java) over the segment's frequent words, and inverted by Lucene |
| keywords | as numbers into a sorted list, which is coded as text is |
| `_id` | as a number, if all the segment's ids are one prefix and a number, or else as text. [A hash table and a filter](../shard/src/main/java/io/cutline/shard/codec/IdColumn.java) find it |

Slots spell the usual escapes of JSON's writers, decimals without an exponent, epoch seconds and milliseconds, and ISO 8601 dates. Other spellings, unmapped fields and arrays that are not `nested` stay in the shape, coded as text.
Each shape is spelled back and compared with its source as it is made. If they differ, the source is kept whole.

An open segment keeps about 1.2 bytes a document on the heap, and reads its tables of codes when it needs them. Both are [charged to `segments`](../docs/operating/resources.md#memory).

Segments are read page by page, whatever the disk's read-ahead is, and long reads ask ahead for themselves. A shard that is being loaded puts off its merges, so the last come up to 90 s afterwards.

## Its bytes and time

One shard of each kind, with everything that it has on disk. Orders and suppliers are those of [the profile `full`](../docs/internals/benchmark.md).

| documents | their source, bytes | stored, bytes |
| --- | ---: | ---: |
| 8.3 million orders, as loaded | 184 | **46.3** |
| the same, after their share of an hour's writes | 184 | 46.9 |
| 937,500 suppliers | 149 | 36.9 |
| 2 million orders with UUIDs, ISO dates, escapes, unmapped fields and shuffled keys | 246 | 71.0 |
| 126,000 entries of Debian's `dict-gcide`, as a keyword and a text | 310 | 182 |

Small segments take more: a shard of 160,000 orders under steady writes had 63 bytes each. Superseded rows stay until they are 20% to 32% of their segment, so allow for half as much again after long rewriting.

These are for 3 million such orders, in one run on a busy AMD EPYC, on one thread and without the collector. Repeats differ by a third.

| | CPU-µs |
| --- | ---: |
| flushing a document; all its merges during the load | 6.2; 1.8 |
| `GET`; the same by the clock, with a cold page cache | 19; 1,400 |
| an update, up to writing its new version | 23 |
| a row of a scan of `_source`, as in a backup; by the clock, cold | 1.8; 3.3 |
| a row of a column that is loaded: `domain`; a number | 0.26; 0.02 |
| opening the shard, for each row | 0.05 |

A `GET` reads every column that its document has, so its cost grows with the number of fields.
