# `WITH TIES`, `json_agg`, `random()` and `similarity` differed from PostgreSQL (719)

**Found by** two models' independent tests, of the clients and as an outside user (`new_sql_gives_other_answers.py`, `similarity_and_random_unlike_postgresql.py`).

| how it showed | cause | fix |
| --- | --- | --- |
| `WITH TIES` beside `unnest` lost rows | An element's position is a hidden sort key, and ties were ranked by it too | Rank by the written keys |
| `json_agg(t)` of `unnest(…) t(tag)` gave objects | A function of one column was taken for a table of rows | `Names` knows such tables, and their whole row is that column. This replaces a hidden column of `json_array_elements`, which hid an outer query's column of its name |
| A recursive `UNION` told `1` from `1.0` in `jsonb` | It lacked the check of other unions | 0A000, as for any comparison of `jsonb` |
| `SELECT random() … ORDER BY random()` was not sorted | Each call had its own number | A key is bound again with the numbers of each earlier column or key, and is that one if they come out equal |
| `random()` in `GROUP BY`, `HAVING` or a window got 42P20, and before `count(*)` 42803 | The binder chose what tells rows apart before it knew whether the query groups | A call is a variable until then. `RandomCalls` computes it over the rows or over the groups |
| Beside a subquery without an alias, `random()` repeated | Only named items of `FROM` were looked at | `Names.hasUnnamed`. `row_to_json` had the same mistake |
| `similarity` ignored digits outside ASCII | It went by the digits of regular expressions | Any decimal digit is part of a word |
| `time '10:00' + '1 hour'` and `'a' % 'b'` got 42725 | PostgreSQL's last rule for untyped literals, and its preference for text | Those two cases |

**Refused.** `random()` both in and outside the keys of `GROUP BY` gets 0A000. PostgreSQL takes any part that is spelled like a key for that key, and to follow it was not worth building.

**Tests.** New lines of `ordering.sql`, `types.sql` and `text.sql` in `SqlCasesTest`, which compares with PostgreSQL 15.

**Cost.** Until all nodes are upgraded, those of 5ab525a0 still compute the old `similarity` of such digits for their shards.
