"""Writes and GET go on for 60 s without the metadata wherever a group has its majority (P8, M5), but some get no reply from their leader.

Two voters of the metadata are paused, among four nodes. Clients write and read an index that has a majority on the two others.
With `control` only one voter is paused.
"""

import collections
import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end

CLIENTS = 40
done: collections.Counter[str] = collections.Counter()
stuck: list[tuple[str, str, float, str]] = []


def client(number: int) -> None:
    node, method = sound[number % 2], "PUT" if number % 4 < 3 else "GET"
    turn = 0
    while time.time() < until:
        turn += 1
        path, began = f"/{index}/_doc/{number}-{turn}", time.time()
        reply = c.call(node, method, path, {"n": turn} if method == "PUT" else None, 30)
        done[method] += 1
        if reply[0] not in (200, 201, 404) or time.time() - began > 10:
            stuck.append((method, path, time.time() - began, brief(reply, 200)))
        time.sleep(0.05)


with Cluster(4, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    for each in range(4):
        c.create(f"t{each}", 1, {"n": "long"})
    c.green()
    sound, rows = [2, 3], c.call(0, "GET", "/_cat/shards?format=json")[1]
    copies = collections.Counter(row["index"] for row in rows if row["node"] in ("n2", "n3"))
    index = next(name for name, count in copies.items() if count == 2)
    for voter in [1] if "control" in sys.argv else [0, 1]:
        c.signal(voter, "STOP")
    time.sleep(6)
    until = time.time() + 20
    for thread in [spawn(client, number) for number in range(CLIENTS)]:
        thread.join()
    for method, path, took, reply in stuck[:5]:
        say(method, path, f"after {took:.1f} s:", reply, "and a GET now gives", c.call(2, "GET", path)[0])
say(dict(done), "requests, and these failed or hung:", dict(collections.Counter(each[0] for each in stuck)))
if stuck:
    end(f"BUG: {len(stuck)} of {done.total()} requests hung, in a group that had its majority", 1)
end("ok", 0)
