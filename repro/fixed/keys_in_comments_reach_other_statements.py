"""A cut key in a comment reaches statements that it was not written for, and a comment that only mentions one fails its statement.

A query that has been commented out with `--` gives its key to the next, so that `latest` misses an acknowledged write (Q2). An EXECUTE goes
by the key of another statement in its message, and not by that of its PREPARE. A remark with the manual's own `cutline.cut_key=superset`
gets 42601, where PostgreSQL answers (Q9). With the argument `control` the remarks name no key, and the EXECUTE has a message of its own.
"""

import sys
import time

from lib import Cluster, Pg, say
from lib.verdict import end, must

CONTROL = "control" in sys.argv
COUNT = "SELECT count(*) FROM orders"
SETTING = "cutline.other" if CONTROL else "cutline.cut_key"
A, B = "/* cutline.cut_key='a' */", "/* cutline.cut_key='b' */"

with Cluster(1, heap="500m") as cluster:
    cluster.create("orders", 1, {"n": "long"}, replicas=0)
    cluster.load("orders", 20, lambda i: {"n": i})
    time.sleep(6)
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    for key, rows in (A, "20"), (B, "21"):
        if (answer := session.query(key + COUNT)) != [[rows]]:
            end(f"could not stage: {answer}", 2)
        must("a write", cluster.bulk(0, "orders", [(f"new{rows}", {"n": 1})]))
    prepares = f"PREPARE a AS {A} {COUNT}; PREPARE b AS {B} {COUNT}"
    if CONTROL:
        session.query(prepares)
    wrong = []
    for what, text, expected in [
        ("a query that is commented out", f"-- /* {SETTING}='a' */ SELECT 1;\n{COUNT}", "22"),
        ("a remark", f"-- the dashboard connects with -c {SETTING}=superset\n{COUNT}", "22"),
        ("EXECUTE", "EXECUTE b" if CONTROL else f"{prepares}; EXECUTE b", "21"),
    ]:
        answer = session.query(text)
        say(what, answer, "expected", expected)
        if answer != [[expected]]:
            wrong.append(what)

if wrong:
    end(f"BUG: another cut, or an error, with {', '.join(wrong)}", 1)
end("ok", 0)
