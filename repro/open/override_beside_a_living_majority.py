"""`accept-metadata-loss` is refused while the metadata has a leader that serves (O14, K10). One voter is cut off from the other two, and gets the command.

brief    the partition ends after 7 s;
partial  a fourth node reaches both sides;
lasting  neither, so that node cannot tell this from the others' death.
"""

import sys
import threading

from lib import Cluster, brief, say
from lib.links import Links
from lib.verdict import end

NODES = 4 if "partial" in sys.argv else 3
links = Links(NODES)

with Cluster(NODES, "400m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    rows = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    leader = next(int(row["name"][1:]) for row in rows if row["cut_assembler"] == "true")
    away = (leader + 1) % 3
    links.split([away], [n for n in range(3) if n != away])
    if "brief" in sys.argv:
        threading.Timer(7, links.heal).start()
    answer = c.call(away, "POST", "/_cluster/_accept_metadata_loss", timeout=90)
    say("the override:", brief(answer))

if answer[0] == 200:
    end("BUG: the override began a second history beside a leader that serves", 1)
end(*(("ok", 0) if "has a leader" in str(answer[1]) else ("could not stage: it failed for another reason", 2)))
