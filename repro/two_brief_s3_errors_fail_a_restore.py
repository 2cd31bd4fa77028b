"""docs/snapshots.md, O32: a restore fails only "on a damaged file or after a minute without progress".

S3 answers 503 SlowDown now and then, and asks its clients to try again. Here it does so twice, each time for at most 5 seconds, and 65 seconds apart,
while one shard is being fetched. In between, a piece arrives every 8 seconds or so. The restore is given up for good at the second error,
and the index is red and can only be deleted. Only a whole shard counts as progress, and each error also begins that shard anew.

With the argument `control` the second error is left out.
"""

import base64
import http.client
import http.server
import os
import sys
import time
import urllib.parse
from typing import Any

from lib import PORT, Cluster, brief, say, spawn

blobs: dict[Any, Any]
outages: list[Any]
served: list[Any]
blobs, served, outages = {}, [], []
restoring = False


def throttled() -> Any:
    now = time.time()
    if (
        restoring
        and len(served) >= 2
        and (not outages or len(outages) == 1 and "control" not in sys.argv and now > outages[0] + 65)
    ):
        outages.append(now)
    return bool(outages) and now < outages[-1] + 5


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, status: Any, body: Any = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def key(self) -> Any:
        return urllib.parse.unquote(self.path).removeprefix("/bucket/")

    def do_PUT(self) -> None:
        blobs[self.key()] = self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(200)

    def do_DELETE(self) -> None:
        blobs.pop(self.key(), None)
        self.answer(204)

    def do_GET(self) -> None:
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if "prefix" in query:
            found = "".join(
                f"<Contents><Key>{k}</Key><Size>{len(v)}</Size></Contents>"
                for k, v in sorted(blobs.copy().items())
                if k.startswith(query["prefix"][0])
            )
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode())
        elif throttled():
            self.answer(503, b"<Error><Code>SlowDown</Code><Message>Later.</Message></Error>")
        elif self.key() in blobs:
            if len(blobs[self.key()]) > 1 << 20:
                served.append(time.time())
            self.answer(200, blobs[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_: Any) -> None:
        pass


def must(reply: Any) -> None:
    if reply[0] != 200:
        print("could not be staged:", brief(reply))
        sys.exit(2)


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Store).serve_forever)
with Cluster(1, "768m") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 2000, lambda i: {"n": i, "scan": base64.b64encode(os.urandom(48_000)).decode()}, batch=50)
    must(
        c.call(
            0,
            "PUT",
            "/_snapshot/r",
            {
                "type": "s3",
                "settings": {
                    "bucket": "bucket",
                    "endpoint": f"http://127.0.0.1:{PORT + 100}",
                    "access_key": "made-up",
                    "secret_key": "made-up-too",
                    "max_restore_bytes_per_sec": "1mb",
                },
            },
        )
    )
    must(c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
    say(f"the snapshot has {sum(map(len, blobs.values())) >> 20} MB")
    restoring = True
    reply = c.call(
        0,
        "POST",
        "/_snapshot/r/s/_restore?wait_for_completion",
        {"rename_pattern": "orders", "rename_replacement": "copy"},
        timeout=270,
    )
    times = served + [time.time()]
    pause = max(b - a for a, b in zip(times, times[1:], strict=False))
    say(
        f"{len(outages)} brief errors, {len(served)} large pieces served, at most {pause:.0f} s without one; the restore answered {brief(reply, 330)}"
    )
    count = c.sql(0, "SELECT count(*) FROM copy", freshness="latest")
    say(brief(count, 330))
if count[0] == 200 and count[1]["rows"] == [[2000]]:
    print("ok")
    sys.exit(0)
if pause > 45 or reply[0] == 0:
    print("could not be staged: the restore was too slow")
    sys.exit(2)
print(f"BUG: the restore was given up, though it was never more than {pause:.0f} s without progress")
sys.exit(1)
