"""O32, docs/operating/snapshots.md: a node gives a restore up only after "a minute of other errors without a new piece".

Six indices are restored at once. A node fetches four shards at a time, so some indices wait for their turn. S3 answers 500 twice, for 15 s each
time and 70 s apart, and pieces arrive all the while in between. An index that has only waited since the first outage is given up in the second.

With `three` there are three nodes, and each has a replica. With `control` the first outage is left out.
"""

import sys
import threading
import time

from lib import Cluster, say
from lib.bucket import Bucket, blobs, repository, serve
from lib.verdict import end, must

NODES = 3 if "three" in sys.argv else 1
INDICES, DOCUMENTS = "abcdef", 100
# A slow store stands for large shards.
SECONDS_A_PIECE = 25
LUCENE_MAGIC = bytes.fromhex("3fd76c17")
served: list[float] = []
failing, slow = threading.Event(), threading.Event()


class Store(Bucket):
    def do_GET(self) -> None:
        if blobs.get(self.key(), b"").startswith(LUCENE_MAGIC) and slow.is_set():
            failing.wait(SECONDS_A_PIECE)
        if failing.is_set():
            self.refuse(500, "InternalError")
        else:
            super().do_GET()

    def serving(self, blob: bytes) -> None:
        served.append(time.time())


def outage() -> None:
    failing.set()
    time.sleep(15)
    failing.clear()


serve(Store)
with Cluster(NODES, "768m") as c:
    for index in INDICES:
        c.create(index, 4, {"n": "long"}, replicas=NODES - 1)
        c.load(index, DOCUMENTS, lambda i: {"n": i})
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository()))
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
