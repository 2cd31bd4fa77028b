"""docs/reference/documents.md: `cutline load` reads CSV as COPY writes it, reports every line that it does not load, and rejects a row whose --id another
document has. But it passes numbers through a double, so that a `long` gets another value, and drops the NULL rows of a one-column file,
and exits with 0."""
import sys
from lib import *

bugs = []
def case(name, broken, seen):
    say("BAD " if broken else "fine", name, "|", seen)
    if broken: bugs.append(name)

def load(index, text, *more, ending="csv"):
    path = f"{c.dir}/{index}.{ending}"
    with open(path, "w") as f: f.write(text)
    r = subprocess.run([f"{PRODUCT}/bin/cutline", "load", index, path, "--http", c.nodes[0]["http"], *more], capture_output=True, text=True)
    return r.returncode, (r.stdout.strip() or r.stderr.strip()).splitlines()[-1]

def rows(query): return c.sql(0, query, freshness="latest")[1]["rows"]

with Cluster(1, "512m") as c:
    for index in ("whole", "fraction", "nulls", "clash"): c.create(index, 1, {"n": "long"}, replicas=0)

    r = load("whole", "n\n1234567890123456789.00\n9007199254740993.0\n"); got = rows("SELECT n FROM whole ORDER BY n")
    case("whole numbers with a decimal point are changed", r[0] == 0 and got != [[9007199254740993], [1234567890123456789]], f"{r} {got}")

    r = load("fraction", "n\n12345678901234567.5\n"); got = rows("SELECT n FROM fraction")
    case("a fraction is rounded into a long, which _bulk refuses", r[0] == 0, f"{r} {got}")

    r = load("money", "amount\n12345678901234567.89\n", "--type", "amount=double"); got = rows("SELECT _source FROM money")
    case("digits are lost from _source", r[0] == 0 and "12345678901234567.89" not in str(got), f"{r} {got}")

    r = load("nulls", "n\n1\n\n3\n\n"); got = rows("SELECT count(*) FROM nulls")
    case("COPY's four rows of one column, two of them NULL, become fewer", r[0] == 0 and got != [[4]], f"{r} {got}")

    r = load("clash", '{"id":1,"n":9007199254740993.0}\n{"id":1,"n":9007199254740992.0}\n', "--id", "id", "--unmapped", "id", ending="ndjson")
    case("another row with the same id counts as there already", r[0] == 0, r)
print("BUG: " + "; ".join(bugs) if bugs else "ok"); sys.exit(1 if bugs else 0)
