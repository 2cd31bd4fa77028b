"""B5: a link to S3 that carries 100 KB a second may cost time, but fails the snapshot, since a piece of 8 MB gets only 60 s.
With `control` it carries 2 MB a second."""

import base64
import http.server
import os
import sys
import time
import urllib.parse
from typing import Any

from lib import PORT, Cluster, brief, spawn
from verdict import end, must

BYTES_A_SECOND = 2_000_000 if "control" in sys.argv else 100_000
blobs: dict[str, bytes] = {}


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
        size, body = int(self.headers["Content-Length"]), bytearray()
        while part := self.rfile.read(min(BYTES_A_SECOND // 10, size - len(body))):
            body += part
            time.sleep(len(part) / BYTES_A_SECOND)
        if len(body) == size:
            blobs[self.key()] = bytes(body)
            self.answer(200)

    def do_DELETE(self) -> None:
        blobs.pop(self.key(), None)
        self.answer(204)

    def do_GET(self) -> None:
        prefix = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query).get("prefix")
        if prefix:
            found = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(blob)}</Size></Contents>"
                for key, blob in sorted(blobs.copy().items())
                if key.startswith(prefix[0])
            )
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode())
        elif self.key() in blobs:
            self.answer(200, blobs[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_: Any) -> None:
        pass


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Store).serve_forever)
with Cluster(1, "768m") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 250, lambda i: {"n": i, "scan": base64.b64encode(os.urandom(48_000)).decode()}, batch=50)
    endpoint = f"http://127.0.0.1:{PORT + 100}"
    settings = {"bucket": "bucket", "endpoint": endpoint, "access_key": "made-up", "secret_key": "made-up-too"}
    must("repository", c.call(0, "PUT", "/_snapshot/r", {"type": "s3", "settings": settings}))
    reply = c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}, timeout=270)
if reply[0] == 0:
    end("could not stage: the snapshot has not ended", 2)
end(*(("ok", 0) if reply[0] == 200 else (f"BUG: the snapshot failed: {brief(reply, 300)}", 1)))
