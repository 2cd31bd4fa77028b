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

[docs/performance.md](nested-tables.md#nested-tables-and-money-timed) has the timings.

## A memtable's columns are not always small

Forty documents of 10,000 empty elements, 1.4 MB in all, and a `SELECT *` of their 500 columns ended three nodes of 512 MB, minutes after the query had timed out. Each column of the memtable took 1.6 MB and a parse of every source,
and the scan held them all while the cache dropped them. Such a scan is now refused before it builds anything. From a segment, where the columns are packed, the same query takes under a second.
Counting the columns in the memtable's size would have flushed it sooner, but not before a query that follows one bulk.

## Left open

- A nested table can have a join index, but that is not saved, and so is built again after a restart. It cannot be the numbered side of a join.
- Documents that are filtered by `EXISTS` over their elements are read from their parts, and not from a projection.
- The joins that [the manual](../docs/reference/documents.md#nested-fields) lists still send ids. An element's `text` has no terms.
- A backup does not know which documents fit a nested field. `restore` maps those first, and starts again with them last if a document is refused.

## A shard of the real size

With 25 million lines, the first query of a SKU took 18 and 21 s. Half of that was the dictionary waiting for memory, once for each line. Looked up in batches it takes 8.4 s, which for each row is still 2.5 times an order's keyword.

Spend by line first took 4.7 to 7.3 times as long as by order, for three times the rows. The suppliers had one shard, so all lines fell into one slab, which a heap of 3 GB could not sort, and the join went by its keys.
With four shards of suppliers it takes 0.8 to 1.4 times as long.

## Nested tables and money, timed

Medians of 16 runs, in ms, with every answer checked. One shard has the real size: 8.3 million orders, with 25 million lines. Its node had a heap of 3 GB, shared two cores of a busy machine with its client, and was built without training.
The command is `python3 repro/checks/time_line_items.py DIR --orders 8333333 --shards 1 --repeats 16`.

| query | HTTP | `psql` |
| --- | ---: | ---: |
| one buyer's orders; one SKU's lines | 21; 6.7 | 4.4; 4.8 |
| that SKU's lines with their orders; the orders that have it | 9.0; 8.7 | 4.4; 4.9 |
| the orders that have no large line | 384 | 358 |
| spend with one supplier in 30, by order; by line | 20; 16 | 12; 17 |
| sum over all lines of a `long`; of money | 101; 106 | 114; 105 |
| filter on a `long`; on money | 132; 121 | 139; 140 |
| sum of the quantity times a `long`; times money | 303; 356 | 324; 310 |
| the range of each SKU's price | 982 | 1,155 |

The first query of a SKU on a cold node took 8.4 s, to build its column. A buyer's took 1.1 s.

`python3 repro/checks/time_searches.py DIR --orders 8333333` searches the same shard, whose times are in no order.

| search | ms |
| --- | ---: |
| the first ten by a keyword | 229 |
| 100 after a time | 536 |
| `date_histogram` in Berlin, by days; by `12h` | 418; 548 |
| `stats` of a date | 131 |

## The fine print at 10d010e9

A field of `"type": "nested"` is a table with a row for each of its objects. That of `lines` in `orders`, or in an alias `orders`, is `"orders.lines"`.

```sh
curl -X PUT localhost:9240/orders -H 'Content-Type: application/json' -d '{"mappings": {"properties": {"domain": {"type": "keyword"},
  "lines": {"type": "nested", "properties": {"sku": {"type": "keyword"}, "price": {"type": "scaled_float", "scaling_factor": 100}}}}}}'
```

```sql
SELECT o.domain, sum(l.price) FROM orders o JOIN "orders.lines" l USING (_id) GROUP BY 1;
SELECT _id FROM orders o WHERE EXISTS (SELECT FROM "orders.lines" l WHERE l._id = o._id AND sku = 'A' AND price > 100);
```

- **Its columns** are its own fields. `*` leaves out `_position`, which counts a document's elements from 1, and the document's `_id`, `_shard`, `_seq_no` and `_source`. `_id` and `_position` are its key.
- **Its rows come and go with their document,** in the same cuts and under the same rights. An update replaces the array whole.
- A lone object is one element, a `null` is none, and inner arrays are flattened. Any other value fails the document, and so does a dotted key such as `"lines.sku"` outside `lines`. If the field was mapped after such a document, that has no rows.
- A document may have 10,000 elements of each nested field. These may lie eight deep: `"orders.lines.taxes"` has its line's `"lines._position"` too.
- An object that has mapped fields cannot become nested. No index or alias may have the name of a nested table.

A join to its own documents by `_id` is [done inside the shard](nested-tables.md): an inner join, a left join from the documents, `[NOT] EXISTS` and `IN`. `EXPLAIN` then shows no stage for it.
These send ids between nodes, as any join does: a full join, `EXISTS` under `OR`, a subquery that groups the elements, joins them to a third table or tests one of their arrays, and any but an inner join to a field that is nested twice.
Filters and joins on an element's fields use cached columns and postings, as on a document's. `match` on an element's `text` reads every value.
A scan takes 5 bytes for each column of each element that a shard has yet to flush, and fails with 53200 if that is over half of the node's room for columns. That takes hundreds of columns that are mostly empty.

A field with `"meta": {"array": "true"}` is a SQL array of up to 100,000 elements, in the source's order and with its NULLs. A lone value is an array of one.
In an array of objects, such a field gathers its values from all of them, and has NULL for each that lacks it. So `unnest("lines.sku", "lines.discount")` gives
a row for each line. Inner arrays are flattened, so once a line has several values for a field, that field's places do not count lines. Whatever goes by them then
fails on that document: a subscript, a slice, `array_position`, `WITH ORDINALITY`, and `unnest` beside an array that does not have the same objects in the same places.
`= ANY`, `&&` and `unnest` by itself work. Map such lines as [nested](../docs/reference/documents.md#nested-fields) instead. To join on the elements:

```sql
SELECT ... FROM posts p JOIN users u ON u.id = ANY (p.readers)                -- each pair once
SELECT ... FROM posts p, unnest(p.readers) AS r JOIN users u ON u.id = r      -- once for each element
```

Both are hash joins. `= ANY` compares every pair of rows instead when the array's side has to be kept whole: in a full join, on the left of a left join, or
outside an `EXISTS`. **An array has no index and no cached column**, so each query parses the source of every row that passes its other conditions.
