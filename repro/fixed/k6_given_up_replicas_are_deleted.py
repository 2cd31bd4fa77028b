"""A replica that may be the only copy of some writes is never deleted: it moves to forgotten/ (docs/operating/failures.md). One voter is down while the other two acknowledge
some writes. Then those two are away, and an operator goes on with the third. The index takes new writes, until its log is as long as theirs. When they
return, their replicas are the only copies of the first writes, and both are deleted, since logs are compared by their lengths.
With `control` the index takes no new writes, and the replicas are kept."""

import sys
import time
from pathlib import Path

from lib import Cluster, say
from lib.verdict import end, must

MARK = "only-on-the-first-two"


def write(node: int, name: str, count: int) -> None:
    for i in range(count):
        if c.call(node, "PUT", f"/t/_doc/{name}-{i}", {"k": i})[0] != 201:
            end(f"could not stage: a write to n{node}", 2)


def copies() -> list[str]:
    files = (path for node in c.nodes for path in Path(node["data"]).rglob("log_*"))
    return [str(path.relative_to(c.dir)) for path in files if MARK.encode() in path.read_bytes()]


with Cluster(5, "400m", flags=("--rebuild-after", "600s")) as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    lagging, *ahead = (int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1])
    c.stop(lagging)
    write(ahead[0], MARK, 40)
    c.stop(ahead[0])
    # It comes back while its group has no leader, and so cannot catch up. The metadata has three of five voters throughout.
    c.start(lagging)
    while f"the metadata: the replica on n{lagging}" in str(c.call(ahead[1], "GET", "/_cluster/health")[1]["problems"]):
        time.sleep(0.5)
    c.stop(ahead[1])
    if len(copies()) != 2:
        end("could not stage: the writes are not in two logs", 2)
    time.sleep(6)
    must("accept-data-loss", c.call(lagging, "POST", "/t/_accept_data_loss", timeout=150))
    write(lagging, "later", 0 if "control" in sys.argv else 60)
    for n in ahead:
        c.start(n)
    c.green(lagging)
    time.sleep(5)
    say("logs that still have the writes:", left := copies())
end(*(("ok", 0) if left else ("BUG: both copies of 40 acknowledged writes were deleted, and forgotten/ has none", 1)))
