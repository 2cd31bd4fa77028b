# Plans, explanations and errors were far larger than their statements

Found by the developers, in their own tests and reviews.

**How it showed.** In an attack on the fix of [bug 29](29-copies-of-a-statement.md). `plans_outgrow_their_statements.py` has the cases, on a node of 256 MB. The first five ended it. The next two used up its direct memory,
which connections between nodes need too, and the last kept writes out.

**Cause.** A statement is charged by its length. What is made of it need not be in proportion.

| case | now |
| --- | --- |
| a long condition was copied into each of 250 arms of a union | such copies, and those of a list for equal columns, may take 16 MB in all (`Copies`). Beyond that the condition stays where it is written |
| six short statements of nested `BETWEEN`s, each standing for 400,000 comparisons | binding is charged as it goes, once it has passed what its tokens paid for |
| 3,344 prepared `SELECT *` over 1,000 fields | `PlanSize` measures a plan. What it takes beyond its tokens is charged to the session that keeps it, to the plans' cache and to each run |
| `EXPLAIN` of many constants that were each too short to be cut | an expression ends after 65,536 characters of names and constants, and the lines after 1,048,576 |
| 200 cursors on one `EXPLAIN` | its lines are charged until it is closed |
| clients that did not read their one wide row, which was charged only until it had been handed to the socket | the connection waits until a wide message has left, and so keeps its charge |
| clients that did not read an error that quoted a wide value | a message of over 16,384 characters is cut to 4,096 |
| an endless query over HTTP, padded to fill `http_requests` | the request is charged to the query's session once it is parsed |

A run is also charged for its own bound copy of the plan, with the constants that it may compute. No node was ended that way, but the copies can be over twice what the tokens pay for.

**Tests.** Seven new cases in `CopiesTest`, both of `LargePlansTest`, `PgProtocolTest.aResultStaysOpen…` and `HttpProtocolTest.aQueryThatRunsOn…` all failed with these parts turned off together. The script says `ok`.

**Cost.** A statement whose plan needs more than `cutline.query_memory` now gets 53200, though a node with nothing else to do might have answered it: one of the nested statements alone was answered before, on 256 MB.
A condition that is left above a union is tested later, so its scans read more, and an arm may fail on a row that the condition would have kept from it. Each run walks its plan once more, or a few times with the cache on, which was not timed. No format or protocol changed.

**What is left.** The sizes are estimates. A prepared statement that is planned again, after its index got more fields, keeps its old charge.

**Attacked.** Someone who had not written these fixes ran JDBC's `getTables`, `getColumns`, `getPrimaryKeys` and `getTypeInfo` over 20 indices of 1,000 fields, on a node of 512 MB, and kept 200 prepared `SELECT *` of one of them. None was refused.
A filter, a left join and an `EXISTS` over a union of 120 arms, two of them with `match`, gave the same answers with a short condition and with one that was too long to copy.
