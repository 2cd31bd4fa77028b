"""Results follow PostgreSQL 15, and the supported SQL is never an error in a healthy cluster. These statements, all admitted in docs/reference/sql.md or
journal/planner.md, give another answer with no error, or an error that is not 0A000. The expected values were taken from PostgreSQL 15."""
import sys
from lib import *

BIG = "9223372036854775807"
# A statement, PostgreSQL's outcome, and whether a refusal with 0A000 will do.
CASES = [
    (r"SELECT chr(11) ~ '\s'", [["t"]], True),
    (r"SELECT chr(11) ~ '\S'", [["f"]], True),
    ("SELECT chr(8490) ~* 'k'", [["f"]], True),
    ("SELECT chr(383) ~* '^[a-z]$'", [["f"]], True),
    ("SET search_path = nowhere; SELECT count(*) FROM t", "ERROR 42P01", True),
    ("SET search_path = information_schema; SELECT count(*) > 0 FROM tables", [["t"]], True),
    ("SELECT 'Jan 5 2024'::date", [["2024-01-05"]], True),
    ("SELECT '01/05/2024'::date", [["2024-01-05"]], True),
    ("SELECT timestamptz '2024-01-01 12:00 AFT'", [["2024-01-01 07:30:00+00"]], True),
    ("SELECT n, CASE WHEN n < 10 THEN (SELECT count(*) FROM u WHERE m = t.n + 1) END FROM t ORDER BY 1", [["0", "1"], ["1", "1"], ["2", "0"], [BIG, None]], False),
    ("SELECT n, CASE WHEN n < 10 THEN (SELECT count(*) FROM u WHERE m = t.n::int) END FROM t ORDER BY 1", [["0", "1"], ["1", "1"], ["2", "1"], [BIG, None]], False),
    ("SELECT n FROM t WHERE CASE WHEN n < 10 THEN EXISTS (SELECT FROM u WHERE m = t.n * 2) ELSE false END ORDER BY 1", [["0"], ["1"]], False),
]

wrong = 0
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 2, {"n": "long"}, 0); c.create("u", 2, {"m": "long"}, 0)
    c.load("t", 4, lambda i: {"n": [0, 1, 2, int(BIG)][i]}); c.load("u", 3, lambda i: {"m": i})
    for sql, expected, may_refuse in CASES:
        got = Pg(c, 0).query(sql)
        fine = got == expected or isinstance(got, str) and (may_refuse and got.startswith("ERROR 0A000") or isinstance(expected, str) and got.startswith(expected))
        wrong += not fine
        print("right" if fine else "WRONG", sql, "" if fine else f"gave {got}, and PostgreSQL gives {expected}")
if wrong: print(f"BUG: {wrong} of {len(CASES)} statements differ from PostgreSQL"); sys.exit(1)
print("ok")
