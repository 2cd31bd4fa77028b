"""A connection whose user's role has a cut key reads an older cut after a newer one, though it never asked for any cut or key.

Promise 3 says that a connection's cuts only advance, unless it asks for one by its id or name. Here one connection counts, writes,
counts with freshness = latest, and counts again. The write that it has seen vanishes.
With the argument `control` the role has no cut key.
"""

import base64
import http.client
import json
import ssl
import sys
import time
from typing import Any

from lib import say
from lib.secured import KEYS, PASSWORD, Secured
from lib.verdict import end, must

with Secured(1) as cluster:
    cluster.create("orders", 2, {"n": "long"}, replicas=0)
    cluster.load("orders", 20, lambda i: {"n": i})
    statements = [
        "CREATE ROLE dashboards",
        "GRANT WRITE ON orders TO dashboards",
        f"CREATE USER ana PASSWORD '{PASSWORD}' IN ROLE dashboards",
    ]
    for statement in statements + ([] if "control" in sys.argv else ["ALTER ROLE dashboards SET cut_key = 'sales'"]):
        must(statement.split(" PASSWORD")[0], cluster.sql(0, statement))
    time.sleep(6)
    link = http.client.HTTPSConnection(
        cluster.nodes[0]["http"], context=ssl.create_default_context(cafile=f"{KEYS}/ca.pem"), timeout=60
    )
    headers = {
        "Authorization": "Basic " + base64.b64encode(f"ana:{PASSWORD}".encode()).decode(),
        "Content-Type": "application/json",
    }

    def call(method: str, path: str, body: Any) -> Any:
        link.request(method, path, json.dumps(body), headers)
        reply = link.getresponse()
        return reply.status, json.load(reply)

    seen: list[Any] = []

    def count(**options: Any) -> None:
        status, answer = call("POST", "/_sql", {"query": "SELECT count(*) FROM orders", **options})
        say(options, status, answer.get("rows"), answer.get("cut"))
        if status == 200:
            seen.append((int(answer["cut"]["id"]), answer["rows"][0][0]))

    for turn in range(3):
        count()
        if call("PUT", f"/orders/_doc/new{turn}", {"n": 1})[0] != 201:
            end("could not stage: the write", 2)
        count(freshness="latest")
    count()

back = [(before, after) for before, after in zip(seen, seen[1:], strict=False) if after[0] < before[0]]
if back:
    (newer, more), (older, fewer) = back[0]
    end(
        f"BUG: one connection went back {len(back)} times, first from cut {newer} with {more} rows to cut {older} with {fewer}",
        1,
    )
end("ok", 0)
