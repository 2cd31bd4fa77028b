"""Statements that PREPARE keeps end their node for lack of heap, if PREPARE comes by the extended protocol, as pgjdbc sends everything.

One connection prepares statements of 40 KB until it is refused, and then 100,000 small documents are loaded and queried.
The manual bounds all sessions' prepared statements by three quarters of
cutline.node_query_memory, and promise 8 says that no query ends a node.
With the argument `control` the same statements go by the simple protocol, where they are refused in time.
With the argument `apart` another Parse comes between a statement's Parse and its Execute, and next to nothing is charged.
"""

import sys
import time
from typing import Any

from lib import Cluster, Pg, brief, say
from lib.verdict import end

QUERY = "SELECT a IN (" + ",".join(["a+1"] * 10_000) + ") FROM (SELECT random() a) s"
if "apart" in sys.argv:
    QUERY = "SELECT 1 WHERE 5 IN (" + ",".join(["1"] * 20_000) + ")"

with Cluster(1, heap="500m") as cluster:
    cluster.create("orders", 2, {"n": "long", "note": "keyword"}, replicas=0)
    session = Pg(cluster, 0)
    kept = 0
    outcome: list[Any] | str = []
    while kept < 1000 and not isinstance(outcome, str):
        text = f"PREPARE p{kept} AS {QUERY}"
        try:
            if "control" in sys.argv:
                outcome = session.query(text)
            else:
                session.send(b"P", b"\0" + text.encode() + b"\0\0\0")
                if "apart" in sys.argv:
                    session.send(b"P", b"other\0SELECT 1\0\0\0")
                    session.send(b"C", b"Sother\0")
                session.send(b"B", b"\0\0" + b"\0" * 6)
                session.send(b"E", b"\0\0\0\0\0")
                session.send(b"S")
                outcome = session.read()
        except OSError as e:
            outcome = repr(e)
        kept += not isinstance(outcome, str)
    say(f"{kept} statements of {len(QUERY)} characters were kept, and then: {outcome}")
    for start in range(0, 100_000, 5000):
        if cluster.alive(0):
            cluster.bulk(
                0, "orders", [(i, {"n": i, "note": f"{i} " * 30}) for i in range(start, start + 5000)], timeout=20
            )
    say(
        brief(
            cluster.sql(0, "SELECT count(*) FROM (SELECT DISTINCT note FROM orders) s", timeout=20, freshness="latest")
        )
    )
    time.sleep(3)
    ended = not cluster.alive(0)
    if ended:
        say([line.strip() for line in open(f"{cluster.dir}/n0.log", errors="replace") if "OutOfMemory" in line][:1])

if ended:
    end(f"BUG: {kept} prepared statements of one connection ended the node", 1)
if kept == 0:
    end("could not stage: no statement was kept", 2)
end("ok", 0)
