"""Clients that stop reading the answers to their searches get other users' queries refused, whatever limits their role has.

docs/promises.md says that a client that stops reading harms no other. docs/reference/search.md says that the limits of queries apply to a search, and
docs/operating/security.md that a role bounds the memory, the number and the time of a member's queries, the time between fetches included.
But a search's answer is charged to the node's query memory until it has been sent. No limit of a role counts it, no timeout ends it, and
nothing takes it back for a running query, as is done with idle cursors. It stays for the ten minutes that a write may stall.
Here the user may have one query, of 64 MB, for 10 s. The control reads each answer."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import time
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end

control = "control" in sys.argv
keys, PASSWORD = f"{SCRATCH}/keys-{PORT}", "correcthorsebattery"
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run(
    [f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL
)


def begin(user: str, method: str, path: str, body: Any = None) -> Any:
    h = http.client.HTTPSConnection(
        c.nodes[0]["http"], context=ssl.create_default_context(cafile=f"{keys}/ca.pem"), timeout=60
    )
    h.request(
        method,
        path,
        json.dumps(body) if isinstance(body, dict) else body,
        {"Authorization": "Basic " + base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()},
    )
    return h, h.getresponse()


def call(*request: Any) -> Any:
    h, r = begin("admin", *request)
    text = r.read().decode()
    h.close()
    return r.status, text


def others() -> Any:
    replies = [
        call("POST", "/_sql", {"query": "SELECT count(*) FROM t a JOIN t b USING (k)"}),
        call("POST", "/_sql", {"query": "SELECT count(DISTINCT g) FROM generate_series(1, 300000) g"}),
        call("POST", "/t/_search", {"size": 1000}),
    ]
    for s, text in replies:
        say("  another user's query:", s, text[:170])
    return [s for s, _ in replies]


with Cluster(1, "1g") as c:
    steps = [
        ("PUT", "/t", {"mappings": {"properties": {"k": {"type": "long"}}}}),
        (
            "PUT",
            "/_security/role/small",
            {
                "rights": {"t": "read"},
                "limits": {"query_memory": "64mb", "concurrent_queries": 1, "statement_timeout": "10s"},
            },
        ),
        ("PUT", "/_security/user/ana", {"password": PASSWORD, "roles": ["small"]}),
    ]
    steps += [
        (
            "POST",
            "/t/_bulk?refresh=wait_for",
            "".join('{"index":{}}\n' + json.dumps({"k": b + i, "note": "x" * 2000}) + "\n" for i in range(1000)),
        )
        for b in range(0, 10_000, 1000)
    ]
    if any(call(*step)[0] != 200 for step in steps) or set(others()) != {200}:
        end("could not stage", 2)
    unread, size = [], 10_000
    for _ in range(20 if control else 80):
        h, r = begin("ana", "POST", "/t/_search", {"size": size})
        if r.status == 200 and not control:
            unread.append((h, r))
        else:
            r.read()
            h.close()
        size = size if r.status == 200 else size * 2 // 3
        if size < 100:
            break
    say(len(unread), "answers lie unread")
    time.sleep(25)
    say(
        "25 s later:",
        [
            line
            for line in call("GET", "/metrics")[1].splitlines()
            if line.startswith("cutline_memory_bytes") and '"queries"' in line
        ],
        "| running queries:",
        repr(call("GET", "/_cat/queries")[1]),
    )
    beside = others()
    for h, r in unread:
        r.close()
        h.close()
    time.sleep(3)
    say("once those clients have gone:")
    others()
shutil.rmtree(keys, ignore_errors=True)
end("ok", 0) if set(beside) == {200} else end(
    f"BUG: beside {len(unread)} unread searches of a user who may have one query, another's queries got {beside}", 1
)
