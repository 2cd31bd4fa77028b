"""docs/operating/snapshots.md, O32: a restore fails only "on a damaged file or after a minute without progress".

S3 answers 503 SlowDown now and then, and asks its clients to try again. Here it does so twice, each time for at most 5 seconds, and 65 seconds apart,
while one shard is being fetched. In between, a piece arrives every 8 seconds or so. The restore is given up for good at the second error,
and the index is red and can only be deleted. Only a whole shard counts as progress, and each error also begins that shard anew.

With the argument `control` the second error is left out.
"""

import base64
import os
import sys
import time
from typing import Any

from lib import Cluster, brief, say
from lib.bucket import Bucket, blobs, repository, serve

outages: list[float] = []
served: list[float] = []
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


class Store(Bucket):
    def send_blob(self) -> None:
        if throttled():
            self.refuse(503, "SlowDown")
        else:
            super().send_blob()

    def serving(self, blob: bytes) -> None:
        if len(blob) > 1 << 20:
            served.append(time.time())


def must(reply: Any) -> None:
    if reply[0] != 200:
        print("could not be staged:", brief(reply))
        sys.exit(2)


serve(Store)
with Cluster(1, "768m") as c:
    c.create("orders", 1, {"n": "long"}, replicas=0)
    c.load("orders", 2000, lambda i: {"n": i, "scan": base64.b64encode(os.urandom(48_000)).decode()}, batch=50)
    must(c.call(0, "PUT", "/_snapshot/r", repository(max_restore_bytes_per_sec="1mb")))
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
