"""A GET whose source filter has a star in its middle keeps the node's cores busy long after its client has gone.

The document is within the limits: 90 levels of long keys, and 50,000 short ones below them. The control has no filter."""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

keys = ",".join(f'"k{i}":1' for i in range(50_000))
source = "{" + ('"' + "se" * 10_000 + '":{') * 90 + keys + "}" * 91
query = "" if "control" in sys.argv else "?_source_excludes=" + ",".join(f"*se{i}*" for i in range(450))


def ticks() -> int:
    with open(f"/proc/{c.nodes[0]['pid']}/stat") as stat:
        return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))


with Cluster(1, "1g") as c:
    c.create("t", 1, {"k": "long"}, 0)
    must("the document", c.call(0, "POST", "/t/_bulk", '{"index":{"_id":"1"}}\n' + source + "\n"))
    for _ in range(5):
        say(brief(c.call(0, "GET", "/t/_doc/1" + query, timeout=0.5), 60))
    time.sleep(10)
    before = ticks()
    time.sleep(5)
    cores = (ticks() - before) / 500
    status = c.call(0, "GET", "/t/_doc/1", timeout=20)[0]
    say(f"{cores:.1f} cores are busy, and a plain GET gets {status}")
end("ok", 0) if cores < 0.7 and status == 200 else end("BUG: filters ran on after their clients had gone", 1)
