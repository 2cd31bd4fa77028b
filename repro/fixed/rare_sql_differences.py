"""Results follow PostgreSQL 15, and what is not supported gets 0A000. These rare statements were answered where PostgreSQL rejects them,
or got an error that blamed them where it answers. The expected values were taken from PostgreSQL 15."""
import sys
from lib import *

CASES = [
    ("SELECT 'a' ~ '^*'", "ERROR 2201B"),
    ("SELECT '1day2hours'::interval", "ERROR 22007"),
    ("SELECT 1::oid - 2::oid", "ERROR 42883"),
    ("SET search_path = \"Public\"; SELECT count(*) FROM t", "ERROR 42P01"),
    ("SELECT interval 'd1'", [["00:00:01"]]),
    ("SELECT '0x10'::float8", [["16"]]),
    ("SELECT * FROM current_date WHERE false", []),
    ("SHOW enable_seqscan", [["on"]]),
]

wrong = 0
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"n": "long"}, 0); c.green()
    for sql, expected in CASES:
        got = Pg(c, 0).query(sql)
        fine = got == expected or isinstance(got, str) and got[:11] in ("ERROR 0A000", expected)
        wrong += not fine
        print("right" if fine else "WRONG", sql, "" if fine else f"gave {got}, and PostgreSQL gives {expected}")
if wrong: print(f"BUG: {wrong} of {len(CASES)} statements differ from PostgreSQL"); sys.exit(1)
print("ok")
