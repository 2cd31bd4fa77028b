"""The last cases of bug 13. PostgreSQL 15 gives what is shown, and 0A000 would do too."""
from lib import *

EXPECTED = {
    "SELECT to_regtype('varchar(3)')": [["character varying"]],
    "SELECT '-'::regclass": [["-"]],
    "SELECT '20'::text::regtype": [["bigint"]],
    "SELECT abs(n)::regtype::text FROM (VALUES (20)) v (n) GROUP BY abs(n)::regtype": [["bigint"]],
    "SELECT oid + 1 FROM pg_type WHERE oid = 20": "ERROR 42883",
    "SELECT oid > -1 FROM pg_type WHERE oid = 20": [["f"]],
    "SELECT format_type(1043, 7)": [["character varying(3)"]],
    "SELECT to_regclass('information_schema.tables')": [["information_schema.tables"]],
}

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    answers = {sql: Pg(c, 0).query(sql) for sql in EXPECTED}
wrong = [f"{sql} gave {got}" for sql, got in answers.items() if got[:11] not in (EXPECTED[sql], "ERROR 0A000")]
if wrong: print("BUG: " + "; ".join(wrong)); raise SystemExit(1)
print("ok")
