# A filter on a nested field ended nodes, and again at every start

Found by a model's independent test of storage, at fd08bf64.

**How it showed.** `repro/fixed/nested_rows_end_every_node_at_every_start.py`: after one query, loading 36 million elements ended nodes of 512 MB.
They died again at each start, with no client.

**Cause.** Segments are bounded by documents, and not by elements. Each merge and each opening built a nested column and sorted its postings,
in some 30 bytes an element that nothing refused.

**Fix.** If that would take over half of the column cache's budget, the column is never built ahead of need and gets no postings. Scans read its codes.

**Test.** `ColumnCacheTest.elementsThatCannotBeSortedInTheCacheAreScannedAndNeverWarmed`.

**Cost.** A filter on such a segment visits every element, and the first one builds the codes. That was not timed.

**The second fix.** A query still built the codes of a whole segment, however large. Merges, of archives too, now stop at 4 million elements of one nested table. A memtable counts 8 bytes for each element,
which bounds a flushed segment. Where an earlier build has left a larger segment, its columns are built one at a time, and one that the cache's whole budget could not hold fails with 53200.
`ManyElementsTest.mergesStopAtMillionsOfElements` shows the first.
A shard of orders with 50 lines now has a segment for each 80,000 orders or fewer, and every write looks its id up in each. That was not timed.

**The third fix.** That refusal left such a table unreadable, and so it did a table whose nested field was mapped after its documents. A segment's table of over 4 million elements
is now read as several parts of about 2 million, each of whole documents and with columns of its own (`ElementPart.pieces`). The refusal is gone.
Splitting the files was ruled out: a merge of Lucene's writes one segment, and it would not have helped until it had run.
`ManyElementsTest.aSegmentWithMoreElementsThanTheHeapHolds…` got 53200 before. `NestedPropertyTest` also runs with tiny pieces.
A search for documents by their elements uses no postings in such a segment. That was not timed.

**Left.** An inner table still loads the counts, and any repeated column, of the whole outer one at once. That was read, and not staged.
