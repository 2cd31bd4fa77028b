"""O30, docs/snapshots.md and journal/bugs/failed-snapshot-turns-to-success.md: a snapshot that is listed as FAILED stays so.

The store refuses every write from the snapshot's last one on, and stores none of them. The client gets an error, and a listing says FAILED.
Once the store takes writes again, the next listing itself records a SUCCESS. With the argument `control` the store refuses nothing.
"""

import http.server
import sys
import urllib.parse
from typing import Any

from lib import PORT, Cluster, brief, say, spawn
from verdict import end, must

blobs: dict[str, bytes] = {}
fails_at_the_end, refusing = "control" not in sys.argv, False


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
        global refusing
        body = self.rfile.read(int(self.headers["Content-Length"]))
        refusing = fails_at_the_end and (refusing or self.key().endswith("/ended"))
        if refusing:
            self.answer(403, b"<Error><Code>QuotaExceeded</Code></Error>")
        else:
            blobs[self.key()] = body
            self.answer(200)

    def do_DELETE(self) -> None:
        blobs.pop(self.key(), None)
        self.answer(204)

    def do_GET(self) -> None:
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if "prefix" in query:
            found = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(blob)}</Size></Contents>"
                for key, blob in sorted(blobs.copy().items())
                if key.startswith(query["prefix"][0])
            )
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode())
        elif self.key() in blobs:
            self.answer(200, blobs[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_: Any) -> None:
        pass


def state() -> str:
    listed = c.call(0, "GET", "/_snapshot/r/s")[1]["snapshots"][0]
    say("it is listed as", listed["state"], listed.get("reason", ""))
    return str(listed["state"])


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Store).serve_forever)
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 100, lambda i: {"n": i})
    settings = {"bucket": "bucket", "endpoint": f"http://127.0.0.1:{PORT + 100}"}
    settings |= {"access_key": "made-up", "secret_key": "made-up-too"}
    must("the repository:", c.call(0, "PUT", "/_snapshot/r", {"type": "s3", "settings": settings}))
    say("the snapshot:", brief(c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {})))
    first = state()
    fails_at_the_end = False
    second = state()
end(*(("BUG: a FAILED snapshot became a SUCCESS", 1) if (first, second) == ("FAILED", "SUCCESS") else ("ok", 0)))
