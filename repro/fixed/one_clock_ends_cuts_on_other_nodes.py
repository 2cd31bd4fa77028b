"""P6, Q21: when one node's monotonic clock jumps forward, cuts by id fail on the sound nodes.

They believe any one peer about the time that their own clocks have missed, although the third node and their wall clocks agree with them.
With the argument `control` the clock does not jump. Needs gcc.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import assembler
from lib.verdict import end, must

COUNT = "SELECT count(*) FROM t"
prepare()
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 3, {"k": "long"})
    c.green()
    c.load("t", 100, lambda i: {"k": i})
    sound = assembler(c)
    first = c.sql(sound, COUNT)
    must("first answer:", first)
    if "control" not in sys.argv:
        set_ahead((sound + 1) % 3, 660)
    time.sleep(5)
    again = c.sql(sound, COUNT, cut=first[1]["cut"]["id"])
    say("by the cut's id:", brief(again))
if again[0] != 200:
    end("BUG: another node's clock ended a cut that was 5 s old", 1)
end("ok", 0)
