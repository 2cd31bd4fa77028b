# Some open recursions ran until the timeout

**Found by** a model's independent test of the fixes to SQL and searches (`repro/fixed/open_recursions_that_never_end.py`). It is in fd08bf64 too.

| how it showed | cause | fix |
| --- | --- | --- |
| A join under a `LIMIT` | The recursion was the join's table. A table that outgrows its estimate gets a new plan, but nothing watched it during a round. | It is watched, in subqueries too, and so changes sides. A small recursion still sends its keys. |
| `EXISTS` | Only a `LIMIT` made subqueries over a recursion run a few rows at a time. | So does `EXISTS`. |
| `lag`, `lead`, `first_value` and `ROWS` frames | A window waited for its whole partition. | One that sorts nothing hands on each row whose values are settled. |
| The recursion twice | It was run whole, so that its uses agree. | Under a `LIMIT` each use runs its own, if all its parts are repeatable. |
| A subquery that reads an outer row | As a join it serves all outer rows, and cannot stop. | If the step plainly has no end, it runs for one row at a time. To do so for any recursion would slow those that end. |

A model's independent test found that the last fix looked only through plain filters (`repro/fixed/next_free_number_never_ends.py`). It now looks through subqueries, windows and joins too.

**Test.** The last cases of `input-order.sql`.

**Cost.** A finite recursion of over some 20,000 rows may be run again under a new plan. Such a window copies its rows about twice more. Neither was timed.

**Left.** A join runs the recursion until it has outgrown the other side, so one whose values soon overflow fails first. A correlated subquery is not stopped if the step has a condition that always holds (`repro/open/rare_open_recursions.py`). Nor is a `LEFT JOIN` whose `ON` has a subquery about the recursion's row.

## A join that spills

It gave no row until it had read both sides, so `r LEFT JOIN generate_series(1, 15) m (id) ON m.id = n WHERE m.id IS NULL LIMIT 1` never ended over an endless `r`.
`StrainedTest` showed that where it forces every join to spill. Two such cases were first taken out of `input-order.sql` to get a passing run. They are back, unchanged.

**The fix.** A spilled join whose input comes from a recursion joins what it has after the first row, and again each time that the input has grown fourfold.

**The cost.** Such a join reads its table about ten times for a million rows, and not once. That was not timed. Other joins keep their single pass: two
spilled joins that both held a piece of their tables would leave each other little memory.

A join has no fixed order, and the two first cases agree with PostgreSQL only because a portion ends at row 16. So two more were added whose answers need no order.
A spilled `FULL JOIN` still reads its whole input first.
