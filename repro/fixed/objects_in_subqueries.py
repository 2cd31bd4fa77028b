"""A subquery's column of regclass or regtype was its name, as text. So it sorted as text, and could not be joined to an oid.
The expected rows were taken from PostgreSQL 15."""
from lib import *

EXPECTED = {
    "SELECT min(t::text) FROM (SELECT t FROM (VALUES (16::regtype), (20::regtype)) v (t) ORDER BY t LIMIT 1) f": [["boolean"]],
    "SELECT typname FROM pg_type JOIN (VALUES ('int8'::regtype)) v (t) ON oid = t": [["int8"]],
    "SELECT 'int8'::regtype UNION SELECT 'int8'": [["bigint"]],
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.green()
    answers = {sql: Pg(c, 0).query(sql) for sql in EXPECTED}
wrong = [f"{sql} gave {got}" for sql, got in answers.items() if got != EXPECTED[sql]]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
