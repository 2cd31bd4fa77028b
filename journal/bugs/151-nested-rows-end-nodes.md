# A filter on a nested field ended nodes, and again at every start

Found by a model's independent test of storage, at fd08bf64.

**How it showed.** `repro/nested_rows_end_every_node_at_every_start.py`: after one query, loading 36 million elements ended nodes of 512 MB.
They died again at each start, with no client.

**Cause.** Segments are bounded by documents, and not by elements. Each merge and each opening built a nested column and sorted its postings,
in some 30 bytes an element that nothing refused.

**Fix.** If that would take over half of the column cache's budget, the column is never built ahead of need and gets no postings. Scans read its codes.

**Test.** `ColumnCacheTest.elementsThatCannotBeSortedInTheCacheAreScannedAndNeverWarmed`.

**Cost.** A filter on such a segment visits every element, and the first one builds the codes. That was not timed.

**The second fix.** A query still built the codes of a whole segment, however large. Merges, of archives too, now stop at 4 million elements of one nested table. A memtable counts 8 bytes for each element,
which bounds a flushed segment. Where an earlier build has left a larger segment, its columns are built one at a time, and one that the cache's whole budget could not hold fails with 53200.
`ManyElementsTest.mergesStopAtMillionsOfElements` and `ColumnCacheTest.codesOfMoreElementsThanTheHeapHoldsAreRefused` show these.
A shard of orders with 50 lines now has a segment for each 80,000 orders or fewer, and every write looks its id up in each. That was not timed.

**Left.** No merge splits a segment that is too large already. Elements in documents that are older than their nested field are not counted, so there too only the refusal protects the node.
