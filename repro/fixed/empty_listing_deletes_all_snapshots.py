"""O31, docs/operating/snapshots.md: deleting a snapshot "never harms another".

A gateway in front of the store has a moment of trouble while yesterday's snapshot is being deleted. For two requests in a row it answers 200 with
a page of its own, which is no listing. (A 200 with no body does the same.) The S3 client takes each for a listing of nothing. The sweep then believes
that there is no snapshot, and deletes every piece of today's, which can no longer be restored. The deletion answers 200.

It is fine if the deletion fails, or leaves files. With the argument `control` the gateway sends its page with 503. With `empty` it sends no body.
"""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.bucket import Bucket, blobs, repository, serve

armed, bad_answers = False, 0


class Store(Bucket):
    def do_GET(self) -> None:
        global bad_answers
        if bad_answers:
            bad_answers -= 1
            self.answer(
                503 if "control" in sys.argv else 200,
                b"" if "empty" in sys.argv else b"<html><body>Back in a moment</body></html>",
            )
        else:
            super().do_GET()

    def send_listing(self, prefix: str) -> None:
        global armed, bad_answers
        if armed and prefix == "data/":
            armed, bad_answers = False, 2
        super().send_listing(prefix)


def must(reply: Any) -> None:
    if reply[0] != 200:
        print("could not be staged:", brief(reply))
        sys.exit(2)


serve(Store)
with Cluster(1, "512m") as c:
    c.create("orders", 2, {"n": "long"}, replicas=0)
    must(c.call(0, "PUT", "/_snapshot/r", repository()))
    for name, count in (("yesterday", 500), ("today", 1000)):
        c.load("orders", count, lambda i: {"n": i})
        must(c.call(0, "PUT", f"/_snapshot/r/{name}?wait_for_completion", {}))
    before, armed = len(blobs), True
    say(
        "the deletion answered",
        brief(c.call(0, "DELETE", "/_snapshot/r/yesterday?purge")),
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
