"""One bucket of S3, in memory and on loopback. A script deals its faults by overriding the methods of `Bucket`."""

import http.server
import urllib.parse
from typing import Any

from lib import PORT, spawn

blobs: dict[str, bytes] = {}


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def key(self) -> str:
        return urllib.parse.unquote(self.path).removeprefix("/bucket/")

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def refuse(self, status: int, code: str) -> None:
        self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def send_listing(self, prefix: str) -> None:
        found = [
            f"<Contents><Key>{key}</Key><Size>{len(blob)}</Size></Contents>"
            for key, blob in sorted(blobs.copy().items())
            if key.startswith(prefix)
        ]
        head = f"<Name>bucket</Name><Prefix>{prefix}</Prefix><KeyCount>{len(found)}</KeyCount>"
        listing = f"<ListBucketResult>{head}<IsTruncated>false</IsTruncated>{''.join(found)}</ListBucketResult>"
        self.answer(200, listing.encode())

    def send_blob(self) -> None:
        if self.key() in blobs:
            self.serving(blobs[self.key()])
            self.answer(200, blobs[self.key()])
        else:
            self.refuse(404, "NoSuchKey")

    def serving(self, blob: bytes) -> None:
        """For a script that counts what is read."""

    def do_GET(self) -> None:
        query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
        if "prefix" in query:
            self.send_listing(query["prefix"][0])
        else:
            self.send_blob()

    def do_PUT(self) -> None:
        body = self.body()
        if len(body) == int(self.headers["Content-Length"]):
            blobs[self.key()] = body
            self.answer(200)

    def do_DELETE(self) -> None:
        blobs.pop(self.key(), None)
        self.answer(204)

    def log_message(self, *_: Any) -> None:
        pass


def serve(bucket: type[Bucket], port: int = PORT + 100) -> None:
    spawn(http.server.ThreadingHTTPServer(("127.0.0.1", port), bucket).serve_forever)


def repository(port: int = PORT + 100, **settings: str) -> dict[str, Any]:
    """The body of the request that registers it."""
    place = {"bucket": "bucket", "endpoint": f"http://127.0.0.1:{port}"}
    return {"type": "s3", "settings": {**place, "access_key": "made-up", "secret_key": "made-up-too", **settings}}
