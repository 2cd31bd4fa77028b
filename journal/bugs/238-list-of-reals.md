# `IN` with a real in its list rounded the column

Found by a model's independent test of the drivers: 3 of 6,267 random statements differed from PostgreSQL. The code is in fd08bf64 too.

**How it showed.** `n IN (100000000::real, 5::real)` matched five whole numbers, where `=` and PostgreSQL match one (`repro/fixed/list_of_reals_rounds_the_column.py`).

**The cause.** The tested value became the list's type. PostgreSQL converts only the items, and compares a real with any other number as two doubles.

**The fix.** `Typing.comparable` does the same. It costs nothing where no real is listed.

**The test.** The last cases of `numbers.sql`, which also compare with a real in subqueries, arrays, rows, `CASE` and `USING`.
