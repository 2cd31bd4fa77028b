"""O30, docs/operating/snapshots.md and journal/bugs/failed-snapshot-turns-to-success.md: a snapshot that is listed as FAILED stays so.

The store refuses every write from the snapshot's last one on, and stores none of them. The client gets an error, and a listing says FAILED.
Once the store takes writes again, the next listing itself records a SUCCESS. With the argument `control` the store refuses nothing.
"""

import sys

from lib import Cluster, brief, say
from lib.bucket import Bucket, repository, serve
from lib.verdict import end, must

fails_at_the_end, refusing = "control" not in sys.argv, False


class Store(Bucket):
    def do_PUT(self) -> None:
        global refusing
        refusing = fails_at_the_end and (refusing or self.key().endswith("/ended"))
        if refusing:
            self.body()
            self.refuse(403, "QuotaExceeded")
        else:
            super().do_PUT()


def state() -> str:
    listed = c.call(0, "GET", "/_snapshot/r/s")[1]["snapshots"][0]
    say("it is listed as", listed["state"], listed.get("reason", ""))
    return str(listed["state"])


serve(Store)
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 100, lambda i: {"n": i})
    must("the repository:", c.call(0, "PUT", "/_snapshot/r", repository()))
    say("the snapshot:", brief(c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {})))
    first = state()
    fails_at_the_end = False
    second = state()
end(*(("BUG: a FAILED snapshot became a SUCCESS", 1) if (first, second) == ("FAILED", "SUCCESS") else ("ok", 0)))
