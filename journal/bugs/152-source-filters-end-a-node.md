# One `_mget`, or two filtered `GET`s, ended a node

Found by a model's independent test of limits and rights, at fd08bf64.

**How it showed.** `repro/guards/mget_filter_ends_node.py`: 100,000 ids and a filter of 700 names, from a user with no rights.
`repro/fixed/source_filter_of_deep_document_ends_node.py`: a document of 4.8 MB with 98 levels of long keys.

**Cause.** `_mget` parsed and kept the query string's filter once for each id, before it counted them. The filter kept a document's whole path twice
at each level. Neither was charged to the pool.

**Fix.** Ids are counted first, and share one filter. All levels share one path. Searches use the same code.

**What failed.** A first version copied the path for each match. That held less at once, but was still quadratic, and the test refused it.

**Tests.** `SourceFilterTest` counts what the filter allocates. The first script is a guard, which CI runs.

**Cost.** None.

**Attacked.** A model's independent test showed that filtering outlived its client. After five abandoned `GET`s of an odd document of 2 MB with
`_source_excludes=*secret*`, the node was busy 20 s later, and a plain `GET` of it got 429. Each key had its whole path searched again.

**The second fix.** A pattern remembers how far it has got in the path, and filtering stops when the client goes. `repro/fixed/source_filter_outlives_its_client.py` and
`SourceFilterTest.aKeyCostsNoMoreForLyingUnderLongOnes` show it.
