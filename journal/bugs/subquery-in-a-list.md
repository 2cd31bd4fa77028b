# A subquery in a list after `IN` had no say in the list's type

**How it showed.** An independent check of the clients found it (`repro/fixed/subquery_in_a_list_has_no_say_in_its_type.py`). `at::date IN ('2024-01-02 12:00', (SELECT timestamp '2020-01-01'))` found a row of 2 January, and PostgreSQL none.
`n IN ('0.0', (SELECT 2.5))` failed.

**Cause.** PostgreSQL gives one type to all the items that name no column of their own query. We set aside every item that reads a variable, and a subquery's value is one. So is a column of an outer query, and `count(*)`.

**Fix.** The binder goes by the columns that an item names, as it does [for aggregates](aggregate-over-with-query.md). Items that are not constant get the shared type, and are still compared one by one.

**Tests.** The last cases of `types.sql` failed before.

**Cost.** None was seen. No format or protocol changed.

**Attacked.** Random lists of constants, subqueries, outer columns and aggregates, in 14 shapes of query, ran on one node, on fda76153 and on PostgreSQL 15. Of 14,453 in UTC and 4,484 in Berlin with no `timestamptz`, none was wrong or newly refused, and 168 that differed on fda76153 now agree.
Both builds refused 333 of them with 0A000. Some 65 written cases, with parameters and catalog tables among them, found no wrong answer either.
Of 10,049 more in Berlin, 506 differed from PostgreSQL, each with a `timestamptz`. Those that were read follow from [a `date` field being an instant](../../docs/reference/sql.md#time-zones). On fda76153, 28 of them agreed:
the literal of `at IN ('2024-01-02 12:00', (SELECT now()))` is now a time in the session's zone, as it already was beside a plain `now()`.
