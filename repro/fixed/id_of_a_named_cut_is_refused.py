"""Q21, Q22, Q5: the id that an answer has just named serves for 30 s, and gives exactly that cut.

  restart  A first page of an alias or a pattern is read at a named cut, and the second by the answer's id, as docs/reference/search.md says. Once the
           node has been restarted, the second gets 409 "an index, an alias or a field has changed", for good. Nothing has changed.
  shared   One cut has two names, for [a] and for [a, b]. Under REPEATABLE READ at its id, b gets 40001 if a was read first.

With `control` the node is not restarted, and the cut has only the wider name.
"""

import sys
import time

from lib import Cluster, Pg, brief, say
from lib.verdict import end, must

CONTROL = "control" in sys.argv
PAGE = {"size": 5, "sort": ["_doc"]}
wrong: list[str] = []

with Cluster(1, "512m") as c:
    for index in ("a", "b"):
        c.create(index, 1, {"n": "long"}, replicas=0)
        c.load(index, 10, lambda i: {"n": i})
    must("add an alias", c.call(0, "PUT", "/a/_alias/live"))
    cut = c.sql(0, "SELECT count(*) FROM a, b", freshness="latest")[1]["cut"]["id"]
    if not CONTROL:
        must("name the cut", c.call(0, "PUT", "/_cuts/narrow", {"indices": ["a"], "cut": cut}))
    must("name the cut", c.call(0, "PUT", "/_cuts/wide", {"indices": ["a", "b"], "cut": cut}))
    time.sleep(50)

    pg = Pg(c, 0)
    pg.query(f"SET cutline.cut = '{cut}'")
    pg.query("SELECT count(*) FROM a, b")
    pg.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    counts = [pg.query(f"SELECT count(*) FROM {index}") for index in ("a", "b")]
    pg.query("ROLLBACK")
    say("in one transaction", counts)
    if counts != [[["10"]]] * 2:
        wrong.append(f"shared: {counts[1]}")

    if not CONTROL:
        c.stop(0, "TERM")
        c.start(0)
        c.green()
    for names in ("a", "live", "a*"):
        first = c.call(0, "POST", f"/{names}/_search?cut=wide", PAGE)
        must(f"the first page of {names}", first)
        after = {"search_after": first[1]["hits"]["hits"][-1]["sort"]}
        second = c.call(0, "POST", f"/{names}/_search?cut={first[1]['cut']['id']}", PAGE | after)
        say("the second", brief(second))
        if second[0] != 200:
            wrong.append(f"restart: the second page of {names} got {second[0]}")

if wrong:
    end("BUG: " + "; ".join(wrong), 1)
end("ok", 0)
