"""One _mget of 200 KB ends a node, and a user with no right at all can send it.

docs/operating/resources.md promises that what does not fit a node's memory gets 429, docs/reference/documents.md that an _mget has at most 10,000 ids, and
docs/operating/security.md that a login without rights may only look at health. But a filter in the query string, such as _source_includes, is parsed
anew and kept for each id, before the ids are counted and before any right is checked. Nothing is charged for those copies.
The case `within` stays inside every limit: four requests at once, each of 10,000 ids and 700 field names. The control has no filter."""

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

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from lib.verdict import end

control, within = "control" in sys.argv, "within" in sys.argv
keys, PASSWORD = f"{SCRATCH}/keys-{PORT}", "correcthorsebattery"
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run(
    [f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL
)


def call(user: str, method: str, path: str, body: Any = None) -> Any:
    h = http.client.HTTPSConnection(
        c.nodes[0]["http"], context=ssl.create_default_context(cafile=f"{keys}/ca.pem"), timeout=150
    )
    try:
        h.request(
            method,
            path,
            body and json.dumps(body, separators=(",", ":")),
            {"Authorization": "Basic " + base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()},
        )
        r = h.getresponse()
        return r.status, r.read()[:160]
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)


with Cluster(1, "1g") as c:
    for path, body in [
        ("/t", None),
        ("/t/_doc/1", {"f1": 1}),
        ("/_security/user/ana", {"password": PASSWORD, "rights": {"t": "read"} if within else {}}),
    ]:
        if call("admin", "PUT", path, body)[0] not in (200, 201):
            end("could not stage: " + path, 2)
    path = "/t/_mget" + ("" if control else "?_source_includes=" + ",".join(f"f{i}" for i in range(700)))

    def send() -> Any:
        return say("_mget:", *call("ana", "POST", path, {"ids": [1] * (10_000 if within else 100_000)}))

    for thread in [spawn(send) for _ in range(4 if within else 1)]:
        thread.join()
    time.sleep(2)
    well = c.alive(0) and call("admin", "GET", "/t/_doc/1")[0] == 200
shutil.rmtree(keys, ignore_errors=True)
end("ok", 0) if well else end("BUG: an _mget with a filter in its query string ended the node", 1)
