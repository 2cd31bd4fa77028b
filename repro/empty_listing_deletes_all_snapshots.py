"""O31, docs/snapshots.md: deleting a snapshot "never harms another".

A gateway in front of the store has a moment of trouble while yesterday's snapshot is being deleted. For two requests in a row it answers 200 with
a page of its own, which is no listing. (A 200 with no body does the same.) The S3 client takes each for a listing of nothing. The sweep then believes
that there is no snapshot, and deletes every piece of today's, which can no longer be restored. The deletion answers 200.

It is fine if the deletion fails, or leaves files. With the argument `control` the gateway sends its page with 503. With `empty` it sends no body.
"""

import http.client
import http.server
import sys
import urllib.parse
from typing import Any

from lib import PORT, Cluster, brief, say, spawn

blobs: dict[Any, Any]
blobs, armed, bad_answers = {}, False, 0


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
        global armed, bad_answers
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if bad_answers:
            bad_answers -= 1
            self.answer(
                503 if "control" in sys.argv else 200,
                b"" if "empty" in sys.argv else b"<html><body>Back in a moment</body></html>",
            )
        elif "prefix" in query:
            if armed and query["prefix"] == ["data/"]:
                armed, bad_answers = False, 2
            found = "".join(
                f"<Contents><Key>{k}</Key><Size>{len(v)}</Size></Contents>"
                for k, v in sorted(blobs.copy().items())
                if k.startswith(query["prefix"][0])
            )
            self.answer(
                200,
                f"<ListBucketResult><Name>bucket</Name><Prefix>{query['prefix'][0]}</Prefix><KeyCount>{found.count('<Key>')}</KeyCount>"
                f"<IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode(),
            )
        elif self.key() in blobs:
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
with Cluster(1, "512m") as c:
    c.create("orders", 2, {"n": "long"}, replicas=0)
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
                },
            },
        )
    )
    for name, count in (("yesterday", 500), ("today", 1000)):
        c.load("orders", count, lambda i: {"n": i})
        must(c.call(0, "PUT", f"/_snapshot/r/{name}?wait_for_completion", {}))
    before, armed = len(blobs), True
    say(
        "the deletion answered",
        brief(c.call(0, "DELETE", "/_snapshot/r/yesterday")),
        f"and left {len(blobs)} of {before} blobs",
    )
    if armed:
        print("could not be staged: the pieces were not listed")
        sys.exit(2)
    bad_answers = 0
    say(
        "the restore answered",
        brief(
            c.call(
                0,
                "POST",
                "/_snapshot/r/today/_restore?wait_for_completion",
                {"rename_pattern": "orders", "rename_replacement": "copy"},
            )
        ),
    )
    status, reply = c.sql(0, "SELECT count(*) FROM copy", freshness="latest")
if status == 200 and reply["rows"] == [[1000]]:
    print("ok")
    sys.exit(0)
print("BUG: deleting one snapshot destroyed the other")
sys.exit(1)
