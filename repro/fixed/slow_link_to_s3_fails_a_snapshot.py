"""B5: a link to S3 that carries 100 KB a second may cost time, but failed the snapshot, since a piece of 8 MB got only 60 s.
With `control` it carries 2 MB a second."""

import base64
import os
import sys
import time

from lib import Cluster, brief
from lib.bucket import Bucket, repository, serve
from lib.verdict import end, must

BYTES_A_SECOND = 2_000_000 if "control" in sys.argv else 100_000


class Store(Bucket):
    def body(self) -> bytes:
        size, body = int(self.headers["Content-Length"]), bytearray()
        while part := self.rfile.read(min(BYTES_A_SECOND // 10, size - len(body))):
            body += part
            time.sleep(len(part) / BYTES_A_SECOND)
        return bytes(body)


serve(Store)
with Cluster(1, "768m") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 250, lambda i: {"n": i, "scan": base64.b64encode(os.urandom(48_000)).decode()}, batch=50)
    must("repository", c.call(0, "PUT", "/_snapshot/r", repository()))
    reply = c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}, timeout=270)
if reply[0] == 0:
    end("could not stage: the snapshot has not ended", 2)
end(*(("ok", 0) if reply[0] == 200 else (f"BUG: the snapshot failed: {brief(reply, 300)}", 1)))
