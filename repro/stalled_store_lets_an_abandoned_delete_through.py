"""A snapshot's acknowledged success is not lost (B6, O31). Bug 122 was not mended for snapshots.
The store leaves one listing unanswered, so a client gives up the deletion of a snapshot after 5 s, and closes its connection. It asks again, and makes the
next snapshot of that name. Then the stalled connection breaks, the node lists again, and the abandoned request deletes the new snapshot.
With `control` the abandoned request is a GET."""

import http.server
import sys
import threading
import time
import urllib.parse
from typing import Any

from lib import PORT, Cluster, brief, say, spawn
from verdict import end, must

SNAPSHOT = "/_snapshot/r/nightly"
blobs: dict[str, bytes] = {}
armed, broken = threading.Event(), threading.Event()


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def key(self) -> str:
        return urllib.parse.unquote(self.path).removeprefix("/bucket/")

    def do_PUT(self) -> None:
        blobs[self.key()] = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(200)

    def do_DELETE(self) -> None:
        blobs.pop(self.key(), None)
        self.answer(204)

    def do_GET(self) -> None:
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if armed.is_set():
            armed.clear()
            broken.wait()
            self.close_connection = True
        elif "prefix" in query:
            (prefix,) = query["prefix"]
            found = [
                f"<Contents><Key>{key}</Key><Size>{len(blob)}</Size></Contents>"
                for key, blob in sorted(blobs.copy().items())
                if key.startswith(prefix)
            ]
            head = f"<Name>bucket</Name><Prefix>{prefix}</Prefix><KeyCount>{len(found)}</KeyCount>"
            listing = f"<ListBucketResult>{head}<IsTruncated>false</IsTruncated>{''.join(found)}</ListBucketResult>"
            self.answer(200, listing.encode())
        elif self.key() in blobs:
            self.answer(200, blobs[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_: Any) -> None:
        pass


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Store).serve_forever)
with Cluster(1, "400m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 100, lambda i: {"k": i})
    settings = {"bucket": "bucket", "endpoint": f"http://127.0.0.1:{PORT + 100}", "access_key": "a", "secret_key": "b"}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "s3", "settings": settings}))
    must("the first snapshot", c.call(0, "PUT", f"{SNAPSHOT}?wait_for_completion"))
    armed.set()
    say("the abandoned request", brief(c.call(0, "GET" if "control" in sys.argv else "DELETE", SNAPSHOT, timeout=5)))
    must("the deletion", c.call(0, "DELETE", SNAPSHOT))
    must("the next snapshot", made := c.call(0, "PUT", f"{SNAPSHOT}?wait_for_completion"))
    if made[1]["snapshot"]["state"] != "SUCCESS":
        end("could not stage: the next snapshot", 2)
    broken.set()
    time.sleep(8)
    say("afterwards", brief(listed := c.call(0, "GET", SNAPSHOT)), f"with {len(blobs)} blobs")
if listed[0] == 404:
    end("BUG: an abandoned deletion removed the next snapshot of its name, which was a SUCCESS", 1)
end("ok", 0)
