"""backup_takes_another_indexs_tombstones.py [control]: a backup lacks deletes if a reshape switches and reverts in it.

The backup talks to its node through a proxy, which only delays requests. As it first asks for tombstones, a reshape
from two shards to eight switches, and it is reverted once they have been listed. After a restore, an older version of
each deleted document must still get 409. With `control` nothing is reshaped.
"""

import http.client
import http.server
import shutil
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say, spawn
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"
DELETED = range(100)
steps = [] if "control" in sys.argv else ["switch", "revert"]


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if steps[:1] == ["switch"] and "_tombstones" in self.path:
            wider = {"settings": {"number_of_shards": 8}}
            must(steps.pop(0), c.call(0, "POST", "/t/_reshape?wait_for_completion", wider))
        elif steps == ["revert"] and "_tombstones" not in self.path:
            must(steps.pop(0), c.call(0, "POST", "/t/_reshape/_revert?wait_for_completion"))
        node = http.client.HTTPConnection(c.nodes[0]["http"])
        node.request(self.command, self.path, body, {"Content-Type": "application/json"})
        reply = node.getresponse()
        content = reply.read()
        self.send_response(reply.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_POST(self) -> None:
        self.do_GET()

    def log_message(self, *_: Any) -> None:
        pass


def tool(verb: str, http_address: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", verb, FOLDER, "t", "--http", http_address, "--sql", c.nodes[0]["sql"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(verb, "exits with", done.returncode, (done.stdout + done.stderr).strip()[-200:])
    if done.returncode:
        end(f"could not stage: {verb} failed", 2)


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "700m") as c:
    c.create("t", 2, {"k": "long"}, replicas=0)
    for key in DELETED:
        c.call(0, "DELETE", f"/t/_doc/gone-{key}?version=5&version_type=external")
    c.load("t", 2000, lambda n: {"k": n})
    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Proxy).serve_forever)
    tool("backup", f"127.0.0.1:{PORT + 100}")
    must("delete", c.call(0, "DELETE", "/t"))
    tool("restore", c.nodes[0]["http"])
    older = [c.call(0, "PUT", f"/t/_doc/gone-{key}?version=4&version_type=external", {})[0] for key in DELETED]
shutil.rmtree(FOLDER, ignore_errors=True)

if steps or set(older) - {201, 409}:
    end("could not stage: the reshape or a write failed", 2)
elif 201 in older:
    end(f"BUG: after the restore, {older.count(201)} of 100 deleted documents return in an older version", 1)
end("ok", 0)
