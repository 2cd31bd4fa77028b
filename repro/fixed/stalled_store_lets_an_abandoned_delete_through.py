"""A snapshot's acknowledged success is not lost (B6, O31). Bug 122 was not mended for snapshots.
The store leaves one listing unanswered, so a client gives up the deletion of a snapshot after 5 s, and closes its connection. It asks again, and makes the
next snapshot of that name. Then the stalled connection breaks, the node lists again, and the abandoned request deletes the new snapshot.
With `control` the abandoned request is a GET."""

import sys
import threading
import time

from lib import Cluster, brief, say
from lib.bucket import Bucket, blobs, repository, serve
from lib.verdict import end, must

SNAPSHOT = "/_snapshot/r/nightly"
armed, broken = threading.Event(), threading.Event()


class Store(Bucket):
    def do_GET(self) -> None:
        if armed.is_set():
            armed.clear()
            broken.wait()
            self.close_connection = True
        else:
            super().do_GET()


serve(Store)
with Cluster(1, "400m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    c.load("t", 100, lambda i: {"k": i})
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository()))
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
