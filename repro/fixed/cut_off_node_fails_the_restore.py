"""docs/operating/snapshots.md and O32: a restore outlasts the death of any node, and fails only on a damaged file or after a minute without progress.
Cutting a node off may cost time, and no more.

One of three nodes loses its network for two minutes during a restore from S3. Its group is replaced at once, and the other two go on fetching
without a pause. The lone node reaches no S3, and after a minute decides that the restore has failed. When its network returns it tells
the metadata so, which takes its word, though it has had no part in the restore for over a minute. The index is red and can only be deleted.

With the argument `control` the node is killed for that time, and not cut off."""

import os
import sys
import time
from typing import Any

from lib import PORT, Cluster, brief, say
from lib.bucket import Bucket, repository, serve
from lib.links import Links
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]
S3, VICTIM = 3, 2  # The relay takes the store for a fourth node.
S3_PORT = PORT + 3 * S3 + 2
reads: list[float] = []


class Store(Bucket):
    def serving(self, blob: bytes) -> None:
        reads.append(time.time())


class Network(Links):
    """A call to the store fails at once, as it does where there is no route."""

    async def pipe(self, r: Any, w: Any, link: Any) -> None:
        if S3 not in link:
            return await super().pipe(r, w, link)
        try:
            while (data := await r.read(1 << 18)) and link not in self.cut:
                w.write(data)
        except OSError:
            pass
        w.close()


def register(c: Cluster, rate: Any) -> None:
    must("register", c.call(0, "PUT", "/_snapshot/r", repository(S3_PORT, max_restore_bytes_per_sec=rate)))


serve(Store, S3_PORT)
network = Network(4)
with Cluster(3, "512m") as c:
    must(
        "create",
        c.call(
            0,
            "PUT",
            "/t",
            {
                "settings": {"number_of_shards": 24, "number_of_groups": 1},
                "mappings": {"properties": {"k": {"type": "keyword"}}},
            },
        ),
    )
    c.load("t", 50000, lambda i: {"k": os.urandom(100).hex()})
    register(c, "20kb")
    must("snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {}))
    must("restore", c.call(0, "POST", "/_snapshot/r/s/_restore", {"rename_pattern": "t", "rename_replacement": "copy"}))
    time.sleep(5)
    began = time.time()
    c.stop(VICTIM) if CONTROL else network.split([VICTIM], [0, 1, S3])
    time.sleep(120)
    times = [began, *[t for t in reads if t > began], time.time()]
    say(
        f"the others have fetched {len(times) - 2} files meanwhile, at most {max(b - a for a, b in zip(times, times[1:], strict=False)):.0f} s apart"
    )
    state = c.call(0, "GET", "/copy/_count")
    say("before it returns:", brief(state))
    if "is being restored" not in str(state):
        end("could not stage: the restore is not under way", 2)
    c.start(VICTIM) if CONTROL else network.heal()
    time.sleep(25)
    register(c, "0")
    deadline = time.time() + 90
    while "is being restored" in str(state := c.call(0, "GET", "/copy/_count")) and time.time() < deadline:
        time.sleep(1)
    say("afterwards:", brief(state, 330))
good = state[0] == 200 and state[1]["count"] == 50000
end("ok" if good else "BUG: a node that was cut off ends a restore that the others were carrying on", 0 if good else 1)
