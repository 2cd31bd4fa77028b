# More uses of `random()` differ from PostgreSQL, and one `row_to_json` was newly refused (884)

**Found by** a model's independent test of the fixes of 719 to 745 (`884_random_and_row_to_json_unlike_postgresql.py`).

| how it showed | cause | fix |
| --- | --- | --- |
| `row_to_json(t) FROM t, (SELECT 1)` got 0A000 | [719](719-new-sql-unlike-postgresql.md) refused it beside any unnamed item | Only where an outer join may make the row up |
| `grouping(floor(random() * 2))` got 42803 | Its argument was not bound as a key | It is |
| 1,500 columns and keys with `random()` got 54001 | Each key was bound again for every column | Only for one of the same outline |
| A window's key `random()` differed from a *later* column `random()`, and `grouping(…)` before its column got 0A000 | A key looked only among the columns before it | The first later column that is spelled like such a key takes its value |
| A second such column, or a part of one, is the key's value in PostgreSQL too. The first test of the fix expected it to differ | PostgreSQL matches expressions by their spelling in every step above the one that computes a key | 0A000, as beside the keys of `GROUP BY` |
| `percentile_cont(random())` got 42803 | The fraction was bound for each row, as the aggregate's other arguments are | It is bound for the group |

**Tests.** `WholeRowsTest`, and lines of `ordering.sql`. The third row has none. **Cost.** None.
