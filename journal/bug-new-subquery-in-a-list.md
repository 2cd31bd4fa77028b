# A subquery in a list after `IN` had no say in the list's type

**How it showed.** A tester of the clients found it (`repro/subquery_in_a_list_has_no_say_in_its_type.py`). `at::date IN ('2024-01-02 12:00', (SELECT timestamp '2020-01-01'))` found a row of 2 January, and PostgreSQL none.
`n IN ('0.0', (SELECT 2.5))` failed.

**Cause.** PostgreSQL gives one type to all the items that name no column of their own query. We set aside every item that reads a variable, and a subquery's value is one. So is a column of an outer query, and `count(*)`.

**Fix.** The binder goes by the columns that an item names, as it does [for aggregates](bug-new-aggregate-over-with-query.md). Items that are not constant get the shared type, and are still compared one by one.

**Tests.** The last cases of `types.sql` failed before.

**Cost.** None was seen. No format or protocol changed.
