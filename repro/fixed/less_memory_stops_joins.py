"""With a fifth less memory, on the heap and outside it, the usual mix keeps over half of its rate.

The nodes of scale_model.py build their join index, and restart with less. The mix is then offered at the rate that they had carried.
It takes about 8 minutes on 8 cores.
"""

import json

from lib.scale_model import Model
from lib.verdict import end

with Model() as c:
    c.warm()
    c.cmd("stop")
    c.env["CUTLINE_JAVA_OPTS"] += " -Dcutline.off_heap_memory=800mb"
    with open(f"{c.dir}/cluster.json") as file:
        listed = json.load(file)
    with open(f"{c.dir}/cluster.json", "w") as file:
        json.dump({**listed, "heap": "1200m"}, file)
    c.cmd("start")
    c.green()
    shares = [c.mix(40)[0] for _ in range(3)]
    c.show()
    if dead := c.out_of_heap():
        end(f"BUG: {dead} ran out of heap", 1)
    if min(shares[1:]) <= 0.5:
        end("BUG: these shares of the joins were answered in each 30 s: " + ", ".join(f"{s:.0%}" for s in shares), 1)
    end("ok", 0)
