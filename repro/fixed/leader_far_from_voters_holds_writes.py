"""With one node slowed towards some peers, writes through the others resume within 5 s (P6).

Among four nodes, the last has a round trip of 2.8 s to the first two, and none to the third. One client sends bulks to
the third node, and then to the first. Each shard that the slow node leads has a majority with no delay.
With `control` the slow node is far from the first node alone.
With `slower` the round trip is 4 s, which does no harm.
"""

import statistics
import sys
import time

from lib import Cluster, say
from lib.links import Links
from lib.verdict import end

FAR = (0,) if "control" in sys.argv else (0, 1)
ONE_WAY = 2.0 if "slower" in sys.argv else 1.4
links = Links(4)


def bulks(node: int, seconds: float) -> list[float]:
    times = []
    until = time.time() + seconds
    while time.time() < until:
        began = time.time()
        status, reply = c.bulk(node, "t", [(i, {"k": i}) for i in range(60)])
        times.append(time.time() - began if status == 200 and not reply["errors"] else 99.0)
        time.sleep(0.1)
    say(f"through n{node}: {len(times)} bulks, median {statistics.median(times):.2f} s, longest {max(times):.2f} s")
    return times


with Cluster(4, "600m") as c:
    c.create("t", 12, {"k": "long"})
    c.green()
    bulks(2, 4)
    for far in FAR:
        links.delay[3, far] = links.delay[far, 3] = ONE_WAY
    near = bulks(2, 15)
    distant = bulks(0, 20)
    links.heal()

if max(near + distant) > 5:
    usual = f"{statistics.median(near):.1f} s through n2 and {statistics.median(distant):.1f} s through n0"
    end(f"BUG: while one node is slow towards two others, bulks take over 5 s, and usually {usual}", 1)
end("ok", 0)
