# Bug 29: one statement ended its coordinator

Found by the outside check of f5f98ea.

**How it showed.** Each of these ended a node of 1 GB: a union of 120 ordinary joins; 80 subqueries nested around a long list; a long `VALUES` list that reads a column; a parameter of 500 KB joined to 3,000
constants; `EXPLAIN` of a long parameter that is used 3,000 times; and a name of 1 MB that is selected 1,600 times.

**Cause.** A statement is charged by its length, and each of these kept many copies of some part of it.

| what was kept | now |
| --- | --- |
| a finished scan's exchange, with its keys, and its Bloom filters | `ScanReport` keeps only the numbers |
| a subquery's tokens, at each level of nesting | `Spelling` compares them where they are |
| a bit for every variable, for each operator | `Workspace` keeps lists, of 4 million entries in all at most (54001) |
| each folded constant | `Folding` makes no new value of over 2 KB. It is left to the query, which is charged for it |
| each constant in `EXPLAIN` | one of over 400 characters is cut to 200 |
| the names of a result's columns | they may have 1,048,576 characters in all (54000) |

**Tests.** `ScanReportTest` and the four in `CopiesTest` failed with their parts of the fix taken out. `Workspace` has no unit test: `long_statement_ends_node_before_it_runs.py` shows it.
The three scripts said `ok`, once each. The union, the nested subqueries and the `EXPLAIN` are answered. The other three are refused, the `VALUES` list by the older limit of 200,000 columns.

**Cost.** Two new limits, far from ordinary work. A computed text of over 1,024 characters, such as `$1 || '%'`, is computed while the query runs, and a shard cannot look it up as a constant. Not measured.

The key of a view, which writes out each use of a constant, is [bug 32](32-memory-charged-to-nothing.md).

**Attacked.** Someone who had not written the fix tried what is no longer folded, on a real node: computed texts of about 3,000 characters under `=`, `IN`, `LIKE`, `match`, `CASE`, `LIMIT` and `_id`, and a number of 3,000 digits.
Each gave the right answer. The other parts were attacked later, and [most had siblings](plans-larger-than-statements.md):
`EXPLAIN`, the planner's copies and the binder's each ended a node again. Folding did not. After those fixes, nor did 500 clients that left descriptions of 3 MB unread. `Spelling` and `ScanReport` were only read.
