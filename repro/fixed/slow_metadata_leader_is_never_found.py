"""A slow node may cost only time (B5). Of two nodes, all that the metadata's leader sends arrives 0.85 s late. A poll takes two round trips, which is more
than its timeout, and the sound node must still get its changes made. With `control` the delay is 0.5 s. Needs gcc."""

import sys
import time

from lib import Cluster, brief, say
from lib.links import Links, assembler
from lib.verdict import end

links = Links(2)
failed = 0
with Cluster(2, "500m") as c:
    c.create("t", 1, {"k": "long"}, replicas=1)
    time.sleep(3)
    slow = assembler(c)
    links.delay = {(slow, 1 - slow): 0.5 if "control" in sys.argv else 0.85}
    time.sleep(5)
    for turn in range(3):
        reply = c.call(1 - slow, "PUT", f"/_index_template/t{turn}", {"index_patterns": [f"logs{turn}-*"]})
        say(brief(reply))
        failed += reply[0] != 200
if failed:
    end(f"BUG: {failed} of 3 changes to the metadata failed on the sound node", 1)
end("ok", 0)
