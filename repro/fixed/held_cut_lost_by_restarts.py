"""REPEATABLE READ holds one cut for 10 minutes. Its node is paused for under three, in which the shard's replicas
restart in turn. They must keep the cut, though nobody has told them of it since. With `control` none restarts."""

import sys
import time

from lib import Cluster, Pg, say
from lib.verdict import end

QUERY = "SELECT sum(v) FROM t"

with Cluster(5, "400m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1", ("--rebuild-after", "20m")) as c:
    c.create("t", 1, {"v": "long"})
    c.green()
    c.load("t", 100, lambda _: {"v": 1})
    replicas = [int(shard["node"][1:]) for shard in c.call(0, "GET", "/_cat/shards?format=json")[1]]
    holder = min(set(range(5)) - set(replicas))
    pg = Pg(c, holder)
    pg.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
    if pg.query(QUERY) != [["100"]]:
        end("could not stage: the first read was wrong", 2)
    c.load("t", 100, lambda _: {"v": 2})
    c.signal(holder, "STOP")
    time.sleep(5)
    for n in [] if "control" in sys.argv else replicas:
        c.stop(n, "TERM")
        c.start(n)
        while c.call(n, "GET", "/_ready")[0] != 200:
            time.sleep(0.5)
        while f"on n{n} " in str(c.call(n, "GET", "/_cluster/health")[1]):
            time.sleep(0.5)
        say(f"n{n} has restarted")
    time.sleep(70)  # A replica keeps all its history for its first minute.
    c.signal(holder, "CONT")
    c.green(holder)
    answer = pg.query(QUERY)
if answer != [["100"]]:
    end(f"BUG: {answer}", 1)
end("ok", 0)
