"""A hypervisor pauses one node of three and stops all its clocks, the wall clock too. Requests wait in its sockets.
On waking it answers from a cut that lacks a write, at an age that says it has it (Q1). With the argument `lease`,
its only replica was given up meanwhile, and it acknowledges a write under a lease that has lapsed.
With `alias`, it writes to the index that an alias named before."""

import http.client
import json
import sys
import time
from typing import Any

from lib import Cluster, brief, hypervisor, say
from lib.verdict import end, must


def ask_on_waking(c: Cluster, paused: float, requests: list[tuple[str, str, Any]]) -> list[tuple[int, Any]]:
    for connection, (method, path, body) in zip(connections, requests, strict=True):
        connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"})
    hypervisor.hide(time.time() - paused - 0.05)
    c.signal(2, "CONT")
    return [(reply.status, json.load(reply)) for reply in (each.getresponse() for each in connections)]


with Cluster(3, "400m", "-Dcutline.cores=2") as c:
    c.stop(2, "TERM")
    c.env |= hypervisor.environment(wall_clock_too=True)
    c.start(2)
    c.green()
    c.create("t", 1, {"k": "long"})
    c.create("single", 3, {"k": "long"}, replicas=0)
    must("the alias", c.call(0, "POST", "/_aliases", {"actions": [{"add": {"index": "t", "alias": "now"}}]}))
    c.green()
    rows = c.call(0, "GET", "/_cat/shards?format=json")[1]
    held = {int(row["shard"]) for row in rows if row["node"] == "n2" and row["index"] == "single"}
    ids = [i for i in range(60) if c.call(2, "PUT", f"/single/_doc/{i}", {"k": 0})[1]["_shard"] in held][:8]
    query = {"query": "SELECT count(*) FROM t", "cache": False}
    for _ in range(200):
        c.call(2, "POST", "/_sql", query)
        c.call(2, "GET", "/now/_doc/0")
    connections = [http.client.HTTPConnection(c.nodes[2]["http"], timeout=60) for _ in ids]
    for connection in connections:
        connection.request("GET", "/")
        connection.getresponse().read()
    c.signal(2, "STOP")
    paused = time.time()
    if sys.argv[1:] == ["lease"]:
        must("accept-data-loss", c.call(0, "POST", "/single/_accept_data_loss", timeout=150))
        replies = ask_on_waking(c, paused, [("PUT", f"/single/_doc/{i}", {"k": 1}) for i in ids])
        c.green()
        saved = [i for i, reply in zip(ids, replies, strict=True) if reply[0] < 300]
        wrong = [i for i in saved if c.call(0, "GET", f"/single/_doc/{i}")[0] != 200]
        complaint = "acknowledged writes are lost"
    elif sys.argv[1:] == ["alias"]:
        move = [{"remove": {"index": "t", "alias": "now"}}, {"add": {"index": "single", "alias": "now"}}]
        must("its move", c.call(0, "POST", "/_aliases", {"actions": move}))
        replies = ask_on_waking(c, paused, [("PUT", f"/now/_doc/{i}", {"k": 1}) for i in ids])
        wrong = [r for status, r in replies if status < 300 and r["_index"] != "single"]
        complaint = "writes went to the wrong index"
    else:
        while c.call(0, "PUT", "/t/_doc/1", {"k": 1})[0] not in (200, 201):
            time.sleep(0.1)
        time.sleep(3)
        replies = ask_on_waking(c, paused, [("POST", "/_sql", query)] * len(ids))
        if all(status != 200 for status, _ in replies):
            end(f"BUG: no query was answered: {replies[0]}", 1)
        wrong = [r for status, r in replies if status == 200 and r["rows"] != [[1]] and r["cut"]["age_ms"] < 3000]
        complaint = "answers lack a write that is older than their age_ms"
    for reply in replies:
        say(brief(reply))
end(*((f"BUG: {len(wrong)} {complaint}", 1) if wrong else ("ok", 0)))
