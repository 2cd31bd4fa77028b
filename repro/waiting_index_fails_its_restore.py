"""O32, docs/snapshots.md: a node gives a restore up only after "a minute of other errors without a new piece".

Six indices are restored at once. A node fetches four shards at a time, so some indices wait for their turn. S3 answers 500 twice, for 15 s each
time and 70 s apart, and pieces arrive all the while in between. An index that has only waited since the first outage is given up in the second.

With `three` there are three nodes, and each has a replica. With `control` the first outage is left out.
"""

import http.server
import sys
import threading
import time
import urllib.parse
from typing import Any

from lib import PORT, Cluster, say, spawn
from verdict import end, must

NODES = 3 if "three" in sys.argv else 1
INDICES, DOCUMENTS = "abcdef", 100
# A slow store stands for large shards.
SECONDS_A_PIECE = 25
LUCENE_MAGIC = bytes.fromhex("3fd76c17")
blobs: dict[str, bytes] = {}
served: list[float] = []
failing, slow = threading.Event(), threading.Event()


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
        prefix = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query).get("prefix")
        if blobs.get(self.key(), b"").startswith(LUCENE_MAGIC) and slow.is_set():
            failing.wait(SECONDS_A_PIECE)
        if failing.is_set():
            self.answer(500, b"<Error><Code>InternalError</Code><Message>Try again.</Message></Error>")
        elif prefix:
            found = "".join(
                f"<Contents><Key>{key}</Key><Size>{len(blob)}</Size></Contents>"
                for key, blob in sorted(blobs.copy().items())
                if key.startswith(prefix[0])
            )
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode())
        elif self.key() in blobs:
            served.append(time.time())
            self.answer(200, blobs[self.key()])
        else:
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_message(self, *_: Any) -> None:
        pass


def outage() -> None:
    failing.set()
    time.sleep(15)
    failing.clear()


spawn(http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 100), Store).serve_forever)
with Cluster(NODES, "768m") as c:
    for index in INDICES:
        c.create(index, 4, {"n": "long"}, replicas=NODES - 1)
        c.load(index, DOCUMENTS, lambda i: {"n": i})
    place = {"bucket": "bucket", "endpoint": f"http://127.0.0.1:{PORT + 100}"}
    settings = {**place, "access_key": "made-up", "secret_key": "made-up-too"}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "s3", "settings": settings}))
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
    slow.set()
    renaming = {"rename_pattern": "(.+)", "rename_replacement": "copy_$1"}
    must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore", renaming))
    time.sleep(5)
    if "control" not in sys.argv:
        outage()
    began = time.time()
    time.sleep(70)
    say(f"S3 has served {sum(at > began for at in served)} pieces in 70 s without an error")
    outage()
    slow.clear()
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")[1]
    say(health["status"], health["problems"][:1])
    counts = [c.call(0, "GET", f"/copy_{index}/_count")[1].get("count") for index in INDICES]

given_up = sum("can only be deleted" in problem for problem in health["problems"])
if given_up:
    end(f"BUG: two outages of 15 s failed the restore of {given_up} of {len(INDICES)} indices for good", 1)
if counts != [DOCUMENTS] * len(INDICES):
    end(f"could not stage: the counts are {counts}", 2)
end("ok", 0)
