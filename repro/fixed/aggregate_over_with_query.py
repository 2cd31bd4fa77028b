"""An aggregate over a WITH query that reads an outer column was taken for the outer query's. PostgreSQL 15 gives the rows shown."""
from lib import *

EXPECTED = {
    "SELECT (WITH r AS (SELECT t.id AS q) SELECT sum((SELECT q FROM r))) FROM (VALUES (1), (2)) t (id) ORDER BY 1": [["1"], ["2"]],
    "SELECT (SELECT count((SELECT 1 WHERE EXISTS (SELECT t.id)))) FROM (VALUES (1), (2)) t (id)": [["2"]],
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    answers = {sql: Pg(c, 0).query(sql) for sql in EXPECTED}
wrong = [f"{sql} gave {got}" for sql, got in answers.items() if got != EXPECTED[sql]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
