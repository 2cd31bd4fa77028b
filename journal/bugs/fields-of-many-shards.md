# A wide mapping in many shards ended a node

Found by the developers, in their own tests and reviews.

**How it showed.** Both on a node of 256 MB, with `OutOfMemoryError`. In `wide_mapping_in_many_shards_ends_node.py`, 1,000 empty documents go to 100 shards of 1,000 fields, with names of 250 euro signs.
In `wide_segments_end_node.py`, 1,200 documents with all of 1,000 text fields go to 400 shards.

**Cause.** Each shard had its own parser and its own record of every field, and wrote that record, with each name twice, into every commit, which Lucene keeps on the heap. Lucene also keeps about 800 bytes for each field
that a segment has. None of it was charged. The causes are from reading and from what the fix changed; no heap dump was taken.

**Fix.**

- Shards with equal mappings share one parser and one list of fields. A commit knows a field by 16 bytes of a SHA-256 of its name and type, so 1,000 fields take 24 KB. A shard with an older commit writes a new one as it opens.
- What Lucene keeps is charged to a new use of the pool, `fields`, which may have 25%. It cannot be dropped, and its writes are committed. So when there is no room, a flush stores only its rows' ids and sources, and marks them.
  They are read as the rows before [a late field](../late-fields.md) are. No write is refused and no answer changes. A mapping of up to about 40 fields always keeps its columns.

**Tests.** Both cases of `WideMappingTest`, all three of `FieldMemoryTest` and `DocumentParserTest.shardsWithEqualMappings…` failed without the fix. Both scripts showed the bug before it and say `ok` now, and the folders of the two nodes
that had ended started, and had every document. `ShardPropertyTest`, `ProjectionPropertyTest` and `ConcurrentShardTest` passed once with two flushes in five made, at random, to store no columns.

**Cost.** Rows that were stored without columns stay so until they are written again, and older rows that are merged with them are read from their sources too. That is slower, and befalls a node only once `fields` is full, which on 1 GB is
at some 170 segments of 1,000 fields. What `fields` holds is no longer there for caches and queries. A folder that is over the limit already is charged in full, which can leave queries only their guarantee.
A scan takes a digest each time that it asks a part for a field's history, which was not timed.

The format changed. A commit has the keys `parsed_columns` and `parsed_from` in place of `mapping_history`, and a row may have `_source_only`. An older build finds no history in such a commit, and so reads all its rows
from their sources, which is slow and right. No protocol changed.

**What is left.** The 800 bytes are an estimate. Still uncharged are 32 KB for each segment, some tens of kilobytes for each shard of 1,000 fields, and each group's copy of its mapping. A folder whose segments alone outgrow the heap
needs a larger one.

**Attacked.** Someone who had not written the fix looked for wrong answers and lost data, and found none. In four runs, one node of 256 MB began on a folder of f5f98ea or of bcb5404, with an index of 908 fields of every type. Another index
filled `fields`, and documents were then added, replaced, updated and deleted. The files showed segments with columns, without them, and merged from both. All 1,468 answers agreed with values computed outside: whole rows, ranges, `IS NULL`,
`LIKE`, `match`, ids, aggregates, the top rows and joins. Two runs restarted after each batch, once by a kill, mapped a field late, and deleted the other index, after which new rows had columns again. The other two forced projections on,
and asked between the node's own flushes. They then gave the folder back to the older build, which answered rightly and took writes, and opened it with this one again.

`RetypedFieldTest` was run with every flush, and with every other one, made to store no columns. Its ten cases that read values passed. The one that pins the history's numbers did not, since less is then believed. The change to that test
is as strict as before, and now pins the types too. Not tried: several copies, snapshots between builds, backups of such rows, many groups, and a retyped field on a real node.
