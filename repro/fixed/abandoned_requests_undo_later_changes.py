"""B6, N2, M7, V2, W17: what was acknowledged is not lost. Bug 122 was mended for `DELETE /{index}` alone.

A node is cut off from its peers for some 15 s. A client sends it a request, gives up after 5 s, closes the connection,
and sends the request to another node. Later it makes
the next change there, which is acknowledged. When the node is back it carries out the abandoned request:

  cut       `DELETE /_cuts/daily` deletes the next cut of that name, whose rows nothing can bring back;
  sweep     `_delete_by_query` deletes documents that were written after its client had gone;
  alias     `POST /_aliases` turns the write index back;
  template  `PUT /_index_template` puts the earlier template back;
  view      `DROP VIEW` drops the next view of that name.

With `pause` the node is paused instead. Then it is a race, so each request is sent five times. With `control` nothing is sent to it.
"""

import http.client
import json
import sys
import time
from typing import Any

from lib import Cluster, Pg, say
from lib.links import Links
from lib.verdict import end, must

PAUSE = "pause" in sys.argv
links = None if PAUSE else Links(3)


def rollover(to: int) -> dict[str, Any]:
    return {"actions": [{"add": {"index": f"logs-{i}", "alias": "logs", "is_write_index": i == to}} for i in (1, 2, 3)]}


def template(shards: int) -> dict[str, Any]:
    return {"index_patterns": ["feed-*"], "template": {"settings": {"number_of_shards": shards}}}


def seen(c: Any, n: int) -> dict[str, Any]:
    return {
        "cut": c.sql(n, "SELECT count(*) FROM staging", cut="daily")[1].get("rows"),
        "sweep": c.call(n, "GET", "/staging/_count")[1].get("count"),
        "alias": c.call(n, "PUT", "/logs/_doc/1", {"n": 1})[1].get("_index"),
        "template": c.call(n, "GET", "/_index_template/feed")[1]["index_templates"][0]["index_template"]["template"],
        "view": Pg(c, n).query("TABLE report"),
    }


def sql(c: Any, n: int, statement: str) -> None:
    answer = Pg(c, n).query(statement)
    if isinstance(answer, str):
        end(f"could not stage: {answer}", 2)


def fill(c: Any, n: int) -> None:
    status, answer = c.bulk(n, "staging", [(i, {"n": i}) for i in range(100)])
    if status != 200 or answer["errors"]:
        end("could not stage: a bulk failed", 2)


REQUESTS: Any = [
    ("DELETE", "/_cuts/daily", None),
    ("POST", "/staging/_delete_by_query", {"query": {"match_all": {}}}),
    ("POST", "/_aliases", rollover(2)),
    ("PUT", "/_index_template/feed", template(2)),
]
SENT = REQUESTS * (5 if PAUSE else 1)

with Cluster(3, "512m") as c:
    for name in ("staging", "logs-1", "logs-2", "logs-3"):
        c.create(name, 1, {"n": "long"})
    c.green()
    fill(c, 0)
    must("cut", c.call(0, "PUT", "/_cuts/daily", {"indices": ["staging"]}))
    must("alias", c.call(0, "POST", "/_aliases", rollover(1)))
    sql(c, 0, "CREATE VIEW report AS SELECT 1 AS edition")
    nodes = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    sound = next(int(row["name"][1:]) for row in nodes if row["cut_assembler"] == "true")
    away = (sound + 1) % 3
    pg = Pg(c, away)
    pool = [http.client.HTTPConnection(c.nodes[away]["http"], timeout=60) for _ in SENT]
    for connection in pool * 20:
        connection.request("GET", "/staging/_count")
        connection.getresponse().read()
    if links:
        links.split([away], [n for n in range(3) if n != away])
    else:
        c.signal(away, "STOP")
    if "control" not in sys.argv:
        pg.send(b"Q", b"DROP VIEW report\0")
        for connection, (method, path, body) in zip(pool, SENT, strict=True):
            connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"})
    time.sleep(5)
    for given_up in (*pool, pg.f, pg.s):
        given_up.close()
    for request in REQUESTS:
        must(f"again, to another node: {request[1]}", c.call(sound, *request))
    sql(c, sound, "DROP VIEW report")

    fill(c, sound)
    must("the next cut", c.call(sound, "PUT", "/_cuts/daily", {"indices": ["staging"]}))
    must("the next rollover", c.call(sound, "POST", "/_aliases", rollover(3)))
    must("the next template", c.call(sound, "PUT", "/_index_template/feed", template(3)))
    sql(c, sound, "CREATE VIEW report AS SELECT 2 AS edition")
    before = seen(c, sound)
    if links:
        links.heal()
    c.signal(away, "CONT")
    time.sleep(10)
    after = seen(c, sound)
    say("before it was back:  ", before)
    say("afterwards:          ", after)

undone = [case for case in before if before[case] != after[case]]
if undone:
    end(f"BUG: abandoned requests undid acknowledged changes ({', '.join(undone)})", 1)
end("ok", 0)
