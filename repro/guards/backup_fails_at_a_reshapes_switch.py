"""backup_fails_at_a_reshapes_switch.py [control]: a backup fails if a reshape to fewer shards switches as it begins.

The backup talks to its node through a proxy, which only delays its first request for tombstones until the reshape
from six shards to four has switched. No node fails, so the backup must succeed (O11).
With `control` the reshape is to eight shards.
"""

import http.client
import http.server
import shutil
import subprocess
import sys
import threading
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say, spawn
from lib.verdict import end

FOLDER = f"{SCRATCH}/backup-{PORT}"
SHARDS = 8 if "control" in sys.argv else 4
switched = threading.Event()


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "_tombstones" in self.path and not switched.is_set():
            reshape = c.call(0, "POST", "/t/_reshape?wait_for_completion", {"settings": {"number_of_shards": SHARDS}})
            say("reshape", brief(reshape))
            if reshape[0] == 200:
                switched.set()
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


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "700m") as c:
    c.create("t", 6, {"k": "long"}, replicas=0)
    c.load("t", 2000, lambda n: {"k": n})
    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Proxy).serve_forever)
    addresses = ["--http", f"127.0.0.1:{PORT + 100}", "--sql", c.nodes[0]["sql"]]
    command = [f"{PRODUCT}/bin/cutline", "backup", FOLDER, "t", *addresses]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
shutil.rmtree(FOLDER, ignore_errors=True)

if not switched.is_set():
    end("could not stage: the reshape did not switch", 2)
elif done.returncode or "2,000 documents" not in done.stdout:
    end(f"BUG: with no fault, the backup exits with {done.returncode}: {done.stderr.strip()[:120]}", 1)
end("ok", 0)
