# Two copies of one input disagreed

Found by the outside check of f5f98ea.

**How it showed.** On a healthy cluster with no writes, one query gave now the right answer and now a wrong one:
`repro/fixed/subquery_misses_rows_of_its_own_input.py` has five forms. A `WITH` query with a `LIMIT` was not `IN` itself, say.

**Cause.** Unnesting uses an input more than once, and some inputs depend on the order in which the shards' rows arrive. The planner
ran such an input only once if it was the same node of the tree and was a `LIMIT` or a sum of doubles. That missed five ways.

| way | fix |
| --- | --- |
| Grouping, `min`, `max` and `DISTINCT` keep any one of equal values, such as 0 and -0 or 1.0 and 1.00, and a subquery is joined back by the value's text. | They count as unrepeatable too (`Node.isRepeatable`). |
| To keep a guarded subquery from failing, its inside was rewritten, which made a new node of a `WITH` query. | Such a query is pinned, and gated as a whole (`Node.Gate`). |
| Lifting conditions out of a correlated `WITH` query made a node for each use. | At the second use of an unrepeatable operator, the subquery runs over a domain, which makes one. |
| `(a, b) = (SELECT …)` and `CASE (SELECT …) WHEN …` joined their subquery once for each column or `WHEN`. | One join serves them all. |
| A `FULL JOIN` with a subquery in its condition evaluated that twice. | The unmatched right rows are found from the left join's result. |

Running more things once must not raise errors that copies did not. So a filter directly over such rows is run with them, columns
that no use reads are not computed, and a total that is used twice is still a constant whose error waits until a row needs it.

No function is volatile: `now()` is bound once for a statement. By reading, views and divided joins already refuse unrepeatable inputs.

**Tests.** `UnrepeatableInputsTest` crosses ten such inputs with eight ways to use one twice and five settings, on twelve shards and
three nodes. Before the fix 43 of its 403 statements were wrong in one run, and after it none. Two plans in `golden/subqueries.txt` pin
the shape. The script passes.

**Cost.** A grouping by a double, numeric or interval, or with a `min` or `max` of one, is held on the coordinator if it is used twice, and
no join's keys enter it. That was not timed. No format or protocol changed.

**Left.** A subquery that is written twice is two subqueries, as in PostgreSQL, and they may differ.

**Attacked.** About 10,000 random statements with subqueries nested up to three deep, in `CASE`, `FILTER`, `LATERAL`, full joins and `WITH`, and under `LIMIT`, were compared
with PostgreSQL on three nodes. None gave a wrong row. Their inputs had one right answer each, so they test the new plans, and not the agreement of copies. Tight memory was not tried.
