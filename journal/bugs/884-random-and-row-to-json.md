# More uses of `random()` differ from PostgreSQL, and one `row_to_json` was newly refused (884)

**Found by** a model's independent test of the fixes of 719 to 745 (`884_random_and_row_to_json_unlike_postgresql.py`).

| how it showed | cause | fix |
| --- | --- | --- |
| `row_to_json(t) FROM t, (SELECT 1)` got 0A000 | [719](719-new-sql-unlike-postgresql.md) refused it beside any unnamed item | Only where an outer join may make the row up |
| `grouping(floor(random() * 2))` got 42803 | Its argument was not bound as a key | It is |
| 1,500 columns and keys with `random()` got 54001 | Each key was bound again for every column | Only for one of the same outline |

**Tests.** `WholeRowsTest`, and a line of `ordering.sql`. The last row has none. **Cost.** None.

**Still open,** for lack of time. A window's key `random()` does not share the value of a *later* column `random()`, as it does in PostgreSQL. `percentile_cont(random())` gets 42803.
