"""A hypervisor pauses one node of three and stops all its clocks. Meanwhile a document is written, an index is made, an alias moves, a view is replaced
and a named cut is made anew. Requests that were sent after all that wait in the node's sockets. None may be answered as of before the pause."""

import http.client
import json
import os
import time
from collections.abc import Callable
from typing import Any

from lib import SCRATCH, Cluster, Pg, hypervisor, say
from lib.verdict import end, must


def hits(reply: Any) -> Any:
    return reply["hits"]["total"]["value"]


def cell(reply: Any) -> Any:
    return reply["rows"][0][0]


FRESH = {"max_staleness": "8s"}
ALL = {"query": {"range": {"k": {"gte": 0}}}}
COUNT = {"query": "SELECT count(*) FROM t"}
# Each gives 0 before the pause, and must give 1 after it.
REQUESTS: list[tuple[str, Any, Callable[[Any], Any]]] = [
    ("/t/_search?max_staleness=8s", {}, hits),
    ("/t/_search?freshness=latest", {}, hits),
    ("/moved/_search", {}, hits),
    ("/new-*/_search?freshness=latest", {}, hits),
    ("/empty,new-*/_search?freshness=latest", {}, hits),
    ("/new-1/_search?freshness=latest&ignore_unavailable=true", {}, hits),
    ("/new-*/_msearch?freshness=latest", "{}\n{}\n", lambda r: hits(r["responses"][0])),
    ("/new-*/_count", {}, lambda r: r["count"]),
    ("/new-*/_count?freshness=latest", ALL, lambda r: r["count"]),
    ("/moved/_count", {}, lambda r: r["count"]),
    ("/moved/_mget", {"ids": ["0"]}, lambda r: int(r["docs"][0].get("found", True))),
    ("/_sql", {"queries": [COUNT, COUNT], **FRESH}, lambda r: cell(r["results"][1])),
    ("/_sql", {"query": "SELECT n FROM constant"}, cell),
    ("/_sql", {"query": "SELECT count(*) FROM saved"}, cell),
    ("/_sql", {"query": "SELECT count(*) FROM pg_views WHERE definition LIKE '%filled%'"}, cell),
    ("/_sql", {**COUNT, "cut": "named"}, cell),
    ("/t/_search?cut=named", {}, hits),
]
DELETION = ("/doomed-*/_delete_by_query", ALL, lambda r: r["deleted"])
HELD = "SET cutline.max_staleness = '8s'; BEGIN ISOLATION LEVEL REPEATABLE READ; "
STATEMENTS = [
    HELD + "SELECT count(*) FROM t; COMMIT",
    HELD + "SELECT count(*) FROM moved; COMMIT",
    HELD + "SELECT count(*) FROM saved; COMMIT",
    HELD + "DECLARE c CURSOR FOR SELECT count(*) FROM t; FETCH c; COMMIT",
    "SET cutline.max_staleness = '8s'; BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM t; FETCH c; COMMIT",
]


def send(link: http.client.HTTPConnection, path: str, body: Any, method: str = "POST") -> None:
    link.request(
        method, path, body if isinstance(body, str) else json.dumps(body), {"Content-Type": "application/json"}
    )


def make(name: str, documents: int) -> None:
    c.create(name, 1, {"k": "long"})
    c.call(0, "POST", "/_refresh")
    while documents and c.call(0, "PUT", f"/{name}/_doc/0", {"k": 1})[0] not in (200, 201):
        time.sleep(0.1)


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(3, "512m", f"-Dcutline.cores=2 -Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    c.stop(2, "TERM")
    c.env |= hypervisor.environment(wall_clock_too=True)
    c.start(2)
    c.green()
    for name, documents in ("t", 0), ("empty", 0), ("filled", 1):
        make(name, documents)
    c.green()
    must("the alias", c.call(0, "PUT", "/empty/_alias/moved"))
    must("the cut", c.call(0, "PUT", "/_cuts/named", {"indices": ["t"]}))
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    author = Pg(c, 0)
    author.query("CREATE VIEW constant AS SELECT 0 AS n; CREATE VIEW saved AS SELECT k FROM empty")
    links = [http.client.HTTPConnection(c.nodes[2]["http"], timeout=90) for _ in range(len(REQUESTS) + 3)]
    sessions = [Pg(c, 2) for _ in STATEMENTS]
    for _round in range(40):
        for link, (path, body, _) in zip(links, REQUESTS + REQUESTS[:3], strict=True):
            send(link, path.replace("freshness=latest", "freshness=refresh"), body)
            link.getresponse().read()
        for session, statement in zip(sessions, STATEMENTS, strict=True):
            session.query(statement)
    c.signal(2, "STOP")
    paused = time.time()
    while c.call(0, "PUT", "/t/_doc/0", {"k": 1})[0] not in (200, 201):
        time.sleep(0.1)
    move = [{"remove": {"index": "empty", "alias": "moved"}}, {"add": {"index": "filled", "alias": "moved"}}]
    must("its move", c.call(0, "POST", "/_aliases", {"actions": move}))
    if author.query("CREATE OR REPLACE VIEW constant AS SELECT 1 AS n; CREATE OR REPLACE VIEW saved AS TABLE filled"):
        end("could not stage: the views", 2)
    must("the cut's deletion", c.call(0, "DELETE", "/_cuts/named"))
    must("the new cut", c.call(0, "PUT", "/_cuts/named", {"indices": ["t"]}))
    make("new-1", 1)
    make("doomed-1", 1)
    for link, (path, body, _) in zip(links, [*REQUESTS, DELETION], strict=False):
        send(link, path, body)
    send(links[-2], "/_cuts/woken?explain_cut", {"indices": ["t"]}, "PUT")
    send(links[-1], "/_snapshot/r/woken?wait_for_completion", {"indices": "t,new-*"}, "PUT")
    for session, statement in zip(sessions, STATEMENTS, strict=True):
        session.send(b"Q", statement.encode() + b"\0")
    # It has begun on every request before a peer can tell it anything new.
    for peer in 0, 1:
        c.signal(peer, "STOP")
    hypervisor.hide(time.time() - paused - 0.05)
    c.signal(2, "CONT")
    time.sleep(0.3)
    for peer in 0, 1:
        c.signal(peer, "CONT")
    answers = {}
    for link, (path, body, read) in zip(links, [*REQUESTS, DELETION], strict=False):
        reply = link.getresponse()
        text = json.load(reply)
        answers[f"{path} {body!r}"] = read(text) if reply.status == 200 else f"{reply.status} {text}"
    for session, statement in zip(sessions, STATEMENTS, strict=True):
        rows = session.read()
        answers[statement] = int(rows[0][0]) if isinstance(rows, list) else rows
    if links[-2].getresponse().status == 200:
        answers["a cut that it named"] = cell(c.sql(0, COUNT["query"], cut="woken")[1])
    if links[-1].getresponse().status == 200:
        renamed = {"rename_pattern": "(.+)", "rename_replacement": "copy-$1", "include_aliases": False}
        must("the restore", c.call(0, "POST", "/_snapshot/r/woken/_restore?wait_for_completion", renamed))
        answers["a snapshot that it made"] = c.call(0, "GET", "/copy-*/_count")[1]["count"] // 2
for what, answer in answers.items():
    say(str(answer)[:200], "from", what)
stale = [what for what, answer in answers.items() if answer == 0]
if stale:
    end(f"BUG: {len(stale)} answers are as of before the pause, such as {stale[0]}", 1)
end(*(("ok", 0) if 2 * list(answers.values()).count(1) > len(answers) else ("BUG: most were not answered", 1)))
