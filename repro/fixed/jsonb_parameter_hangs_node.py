"""A jsonb parameter is parsed under no timeout and no cancel, on a thread that all connections need, so a few of them hang a node.

Six connections for each core each bind one parameter of 1.6 MB: an object with one long key and many short ones. They have a
statement_timeout of 2 s, and they close after 10 s. Afterwards another client writes, queries and asks for health.
A timeout or a cancel stops a statement even within one value (sql.md), and a node is well 5 s after its load has dropped (promise 9).
With the argument `control` the same value is bound as text and cast in the statement. With the argument `http` it goes in `params` of /_sql.
"""

import collections
import os
import struct
import sys
from typing import Any

from lib import Cluster, Pg, brief, say, spawn
from lib.verdict import end, must

CONNECTIONS = 6 * len(os.sched_getaffinity(0))
VALUE = '{"' + "é" * 400_000 + '":1,' + '"a":1,' * 140_000 + '"b":1}'
LATE = "no answer in 10 s"
QUERY = "SELECT $1::text::jsonb ? 'b'" if "control" in sys.argv else "SELECT $1::jsonb ? 'b'"

with Cluster(1, heap="2g") as cluster:
    cluster.create("orders", 1, {"n": "long"}, replicas=0)
    cluster.load("orders", 10, lambda i: {"n": i})
    must("a query", cluster.sql(0, "SELECT count(*) FROM orders"))

    outcomes: list[Any] = []

    def send(session: Any) -> None:
        if "http" in sys.argv:
            status = cluster.sql(0, QUERY, timeout=10, params=[VALUE], statement_timeout="2s")[0]
            outcomes.append(f"status {status}" if status else LATE)
            return
        value = VALUE.encode()
        session.send(b"P", b"\0" + QUERY.encode() + b"\0\0\0")
        session.send(b"B", b"\0\0" + struct.pack("!HHI", 0, 1, len(value)) + value + b"\0\0")
        session.send(b"E", b"\0\0\0\0\0")
        session.send(b"S")
        session.s.settimeout(10)
        try:
            outcomes.append(str(session.read())[:60])
        except OSError:
            outcomes.append(LATE)
        session.f.close()
        session.s.close()

    sessions = [Pg(cluster, 0) for _ in range(CONNECTIONS)]
    for session in sessions:
        session.query("SET statement_timeout = '2s'")
    for thread in [spawn(send, session) for session in sessions]:
        thread.join()
    say("the heavy statements, whose clients have now left:", dict(collections.Counter(outcomes)))
    unanswered = 0
    for method, path, body in [
        ("PUT", "/orders/_doc/new", {"n": 1}),
        ("POST", "/_sql", {"query": "SELECT 1"}),
        ("GET", "/_cluster/health", None),
    ]:
        reply = cluster.call(0, method, path, body, timeout=15)
        say(method, path, brief(reply, 100))
        unanswered += reply[0] == 0

if unanswered or LATE in outcomes:
    end(
        f"BUG: {outcomes.count(LATE)} statements outlasted their timeout, and then {unanswered} of 3 small requests got no answer in 15 s",
        1,
    )
end("ok", 0)
