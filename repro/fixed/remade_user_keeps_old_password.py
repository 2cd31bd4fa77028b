"""A user is deleted, and made again with a new password and no rights while the deletion still waits for a node.

That is acknowledged at once, and the cut-off node still takes the old password, with the old rights (S4).
With `control` the user is changed without the deletion.
"""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.links import Links, assembler
from lib.verdict import end, must

keys = f"{SCRATCH}/keys-{PORT}"
shutil.rmtree(keys, ignore_errors=True)
os.environ["CUTLINE_PASSWORD"] = "first password"
command = [f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost,127.0.0.1"]
subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
os.environ["CUTLINE_SECURITY"] = keys + "/localhost"
ADMIN, OLD = "admin:first password", "ana:leaked password"


class Secured(Cluster):
    def call(
        self, n: int, method: str, path: str, body: Any = None, timeout: float = 90, login: str = ADMIN
    ) -> tuple[int, Any]:
        context = ssl.create_default_context(cafile=keys + "/ca.pem")
        link = http.client.HTTPSConnection(self.nodes[n]["http"], timeout=timeout, context=context)
        headers = {
            "Content-Type": "application/json",
            "Authorization": "Basic " + base64.b64encode(login.encode()).decode(),
        }
        try:
            link.request(method, path, body and json.dumps(body), headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as e:
            return 0, repr(e)
        finally:
            link.close()


links = Links(3)
with Secured(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 3, {"k": "long"}, replicas=0)
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    own = {int(s["shard"]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["node"] == f"n{away}"}
    paths = [f"/t/_doc/{i}" for i in range(20) if c.call(0, "PUT", f"/t/_doc/{i}", {"k": 1})[1]["_shard"] in own]
    if not paths:
        end("could not stage: the node has no shard", 2)
    must("user", c.call(near, "PUT", "/_security/user/ana", {"password": OLD[4:], "rights": {"t": "write"}}))
    must("her read", c.call(away, "GET", paths[0], login=OLD))
    links.split([away], [n for n in range(3) if n != away])
    if "control" not in sys.argv:
        say("deletion", brief(c.call(near, "DELETE", "/_security/user/ana", timeout=3)))
        say("look-up", brief(c.call(near, "GET", "/_security/user")))
    must("new password", c.call(near, "PUT", "/_security/user/ana", {"password": "another password", "rights": {}}))
    wrote = c.call(away, "PUT", paths[0], {"k": 2}, login=OLD)
    say("a write with the old password", brief(wrote))
    if wrote[0] == 200:
        end("BUG: the old password wrote a document after a new one, with no rights, was acknowledged", 1)
    end("ok", 0)
