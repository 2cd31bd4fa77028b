"""One client's `_mget`s of indices that do not exist end the node, if those names are long.

Promised (promises 8 and 9, and the fault model): bad input gets an error, and ends no node. Here one client sends one `_mget` at a time,
of one document, whose `_index` is a new name of a million characters. Each is rightly answered with an error for that document.
But the door for reads keeps each name for up to a minute, outside every account.

`control` sends as many requests of the same size, with the long name in the second document. The door only looks at the first.
"""

import glob
import sys
import time

from lib import Cluster, say
from lib.verdict import end

REQUESTS, LENGTH = 700, 1_000_000


def ran_out_of_heap(cluster: Cluster) -> bool:
    for path in glob.glob(f"{cluster.dir}/**/*.log", recursive=True):
        with open(path, errors="replace") as log:
            if "OutOfMemoryError" in log.read():
                return True
    return False


with Cluster(1, "256m") as c:
    c.create("items", 1, {"n": "long"}, replicas=0)
    statuses: dict[int, int] = {}
    for sent in range(1, REQUESTS + 1):
        docs = [{"_index": f"i{sent}".ljust(LENGTH, "x"), "_id": "1"}, {"_index": "items", "_id": "1"}]
        status, _ = c.call(0, "POST", "/_mget", {"docs": docs[::-1] if "control" in sys.argv else docs}, 30)
        statuses[status] = statuses.get(status, 0) + 1
        if status == 0:
            break
    time.sleep(2)
    say("answers by status:", statuses)
    if not c.alive(0) or ran_out_of_heap(c):
        end(f"BUG: the node ran out of heap after {sent} _mgets of one client, each of 1 MB", 1)
    if statuses.get(0):
        end("could not stage: a request got no answer, but the node lives", 2)
end("ok", 0)
