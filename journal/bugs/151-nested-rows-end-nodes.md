# A filter on a nested field ended nodes, and again at every start

Found by a model's independent test of storage, at fd08bf64.

**How it showed.** `repro/nested_rows_end_every_node_at_every_start.py`: after one query, loading 36 million elements ended nodes of 512 MB.
They died again at each start, with no client.

**Cause.** Segments are bounded by documents, and not by elements. Each merge and each opening built a nested column and sorted its postings,
in some 30 bytes an element that nothing refused.

**Fix.** If that would take over half of the column cache's budget, the column is never built ahead of need and gets no postings. Scans read its codes.

**Test.** `ColumnCacheTest.elementsThatCannotBeSortedInTheCacheAreScannedAndNeverWarmed`.

**Cost.** A filter on such a segment visits every element, and the first one builds the codes. That was not timed.

**Left.** A query still builds the codes for a whole segment, at 4 to 8 bytes an element, and nothing refuses them. So a query of a far larger
segment can end a node, and so can its replay at a start. The whole fix is to count elements in `MergePlan`, which was not tried.
