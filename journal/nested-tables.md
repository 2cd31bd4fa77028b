# A nested field as a table

**The problem.** An order has lines, and the only way to query them was as arrays, which are read from `_source` at every query. With a million orders, finding one SKU took 2.3 to 9.5 s against 3 to 50 ms for
a plain field, and the one correct form of price variance timed out at 60 s. Arrays also [lose which value belongs to which line](lossless-values.md).

## Where the rows live

Only the last was built, so the others have reasons and no numbers.

| option | |
| --- | --- |
| A second index, written with the first | Two logs, so an order and its lines would not be in the same cuts. |
| Lucene's way: a hidden document for each element | Every scan, id look-up, merge and count of the documents would have to pass over them, and each needs its own sequence number and end. |
| Cached columns of arrays, and `unnest` | No postings for an element, no keys pushed to it, and a second kind of column in every scan. |
| **A view of each part whose rows are the elements** (`ElementPart`) | Chosen. Scans, cached columns, postings, sorts and scans of changes serve it unchanged. |

A memtable keeps only the number of elements, and reads their values from the sources. A flush writes one list of values for each field and document (`ElementLists`). The source's shape takes its slots from
those lists, so nothing is stored twice: 2 million orders with 6 million lines, and 100,000 suppliers, took 101 MB in segments.

**Which table a scan reads is said by its columns** (`Column.nesting`). A field in the plan's scan, the scan's spec and the fragment would have had to reach the key of every cache: samples, statistics, dictionaries,
projections. Each that was forgotten would have given documents for elements. As it is, a line's `domain` is not equal to its order's, and so all of them keep the two apart. Two places had to learn not to drop a scan's last column.
The price is a second dictionary for a keyword of the documents that is read beside their elements.

**The first guess about numbers was wrong.** Elements shared their document's sequence number, in the view too. That was enough for scans, but a projection names a row by its number, so
nested tables had none. Teaching the slabs that a name has several rows would have touched ending, moving, merging and the lists of rows that pass a condition on text. Instead the view has numbers of its own (`ElementShard`): the document's,
and 14 bits for the element's place. The slabs did not change. Cursors and cuts still count documents, so a page that is full takes the rest of its last document. The 14 bits are why a document may have only 10,000 elements, which is also OpenSearch's default.
A shard that has had 2^33 writes gets no projection of its nested tables.

| 2 million orders, one supplier in 30, ms | by order | by line, three times the rows |
| --- | ---: | ---: |
| lines from postings, orders from a projection | 12.8 | 22.6 |
| both from projections | 11.6 | 12.1 |

## The join to its own documents

`NestedJoins` rewrites it while the logical plan is made, so the engine sees only scans. An inner join is a scan of the elements with their documents' columns repeated. `EXISTS` is a condition on the documents, and a left join is the union of
the two. The scan moves past other joins, so their order in the statement does not matter.

For `EXISTS`, a `DISTINCT` over the inner join would have sent every matching id to the coordinator. A condition that only the shard understands would have broken whoever else evaluates a scan's filter: incremental views, cached samples, and
the check of lists over the term cap. So `ANY_ELEMENT` has a plain meaning, over arrays gathered from the source, and `HasElement` is only its fast form. Random queries against PostgreSQL found one bug, in the plain form:
a gathered column was taken for the stored one, since both had one digest.

`NOT EXISTS` over all 6 million lines took 189 ms. Finding a passing element's document by a table in place of a search, and reading each boundary once, made that 108.

[docs/performance.md](../docs/performance.md#nested-tables-and-money) has the timings.

## A memtable's columns are not always small

Forty documents of 10,000 empty elements, 1.4 MB in all, and a `SELECT *` of their 500 columns ended three nodes of 512 MB, minutes after the query had timed out. Each column of the memtable took 1.6 MB and a parse of every source,
and the scan held them all while the cache dropped them. Such a scan is now refused before it builds anything. From a segment, where the columns are packed, the same query takes under a second.
Counting the columns in the memtable's size would have flushed it sooner, but not before a query that follows one bulk.

## Left open

- A nested table can have a join index, but that is not saved, and so is built again after a restart. It cannot be the numbered side of a join.
- Documents that are filtered by `EXISTS` over their elements are read from their parts, and not from a projection.
- The joins that [the manual](../docs/documents.md#nested-fields) lists still send ids. An element's `text` has no terms.
- A backup does not know which documents fit a nested field. `restore` maps those first, and starts again with them last if a document is refused.

## A shard of the real size

With 25 million lines, the first query of a SKU took 18 and 21 s. Half of that was the dictionary waiting for memory, once for each line. Looked up in batches it takes 8.4 s, which for each row is still 2.5 times an order's keyword.

Spend by line first took 4.7 to 7.3 times as long as by order, for three times the rows. The suppliers had one shard, so all lines fell into one slab, which a heap of 3 GB could not sort, and the join went by its keys.
With four shards of suppliers it takes 0.8 to 1.4 times as long.
