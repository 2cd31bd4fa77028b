"""Q12, O20: among more than 16 small nodes, a query that needs a shard whose replicas are all silent waits until its timeout.

The three replicas of a shard are paused, and two queries are sent, one after the other. With `control`, only two are paused.
"""

import sys
import time

from lib import brief, say
from lib.large import large_cluster
from lib.verdict import end, must

NODES = 17
PROMISED_S = 10
CONTROL = sys.argv[1:] == ["control"]
QUERY = "SELECT sum(v) FROM t"

with large_cluster(NODES) as c:
    c.green()
    c.create("t", 1, {"v": "long"})
    c.green()
    c.load("t", 100, lambda _: {"v": 1})
    holders = [int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1]]
    here = max(set(range(NODES)) - set(holders))
    must("with no fault:", c.sql(here, QUERY, freshness="latest"))
    paused = holders[1:] if CONTROL else holders
    for n in paused:
        c.signal(n, "STOP")
    outcomes = []
    for _ in range(2):
        began = time.time()
        reply = c.sql(here, QUERY, timeout=3 * PROMISED_S)
        outcomes.append((time.time() - began, reply))
        say(f"after {outcomes[-1][0]:.1f} s:", brief(reply))
    for n in paused:
        c.signal(n, "CONT")
slowest = max(took for took, _ in outcomes)
if slowest > PROMISED_S:
    end(f"BUG: a query of a lost shard waited {slowest:.0f} s", 1)
if not all(status == 200 if CONTROL else "shard" in str(body) for _, (status, body) in outcomes):
    end("could not stage: a query ended for another reason", 2)
end("ok", 0)
