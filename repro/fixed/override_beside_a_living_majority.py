"""`accept-metadata-loss` is refused while the metadata has a leader that serves (O14, K10). One voter is cut off from the other two, and gets the command.

brief    the partition ends after 7 s;
partial  a fourth node reaches both sides;
lasting  neither, so that node cannot tell this from the others' death. The cluster splits, and both sides take writes. After `rejoin`,
         `adopt` must take back those of the side that was given up: to an index of both sides, and to one of its own.
         That side's view, alias and template must have been saved;
command  as lasting, but `cutline admin` sends the override, and reaches every node's HTTP port.
"""

import json
import subprocess
import sys
import threading
import time

from lib import PRODUCT, Cluster, brief, say
from lib.adopt import adopt, rows, sources
from lib.links import Links
from lib.verdict import end, must

NODES = 4 if "partial" in sys.argv else 3
links = Links(NODES)


def split_and_take_back(c: Cluster, away: int, kept: int) -> None:
    must("the loss of t's other voters", c.call(away, "POST", "/t/_accept_data_loss", timeout=120))
    c.create("u", 2, {"k": "long"}, replicas=0, n=away)
    for node, index in ((away, "t"), (away, "u"), (kept, "t")):
        if c.bulk(node, index, [(f"{node}-{i}", {"k": i}) for i in range(100)])[1].get("errors") is not False:
            end(f"could not stage: writes to {index} on node {node}", 2)
    must("a view", c.sql(away, "CREATE VIEW side_view AS SELECT k FROM u"))
    must("an alias", c.call(away, "PUT", "/u/_alias/side_alias"))
    must("a template", c.call(away, "PUT", "/_index_template/side_template", {"index_patterns": ["v*"]}))
    before = {"t_back": rows(c, away, "t"), "u_back": rows(c, away, "u"), "t": rows(c, kept, "t")}
    links.heal()
    for _ in range(60):
        if (left := c.call(away, "POST", "/_cluster/_rejoin"))[0] == 200:
            break
        time.sleep(1)
    must("the rejoin", left)
    saved = json.dumps(json.load(open(left[1]["definitions"]))) if "definitions" in left[1] else ""
    if unsaved := [kind for kind in ("view", "alias", "template") if f"side_{kind}" not in saved]:
        end(f"BUG: the rejoin has dropped that side's {unsaved}", 1)
    while left[1]["stopping"] and c.alive(away):
        time.sleep(0.2)
    if left[1]["stopping"]:
        c.start(away)
    c.green(kept)
    for index in "tu":
        for source in sources(c, kept, index):
            adopt(c, kept, source, "--as", f"{index}_back")
    wrong = [index for index, held in before.items() if not held or rows(c, kept, index) != held]
    end(*((f"BUG: {wrong} lack what their sides had acknowledged", 1) if wrong else ("ok", 0)))


with Cluster(NODES, "400m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    nodes = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    leader = next(int(row["name"][1:]) for row in nodes if row["cut_assembler"] == "true")
    away = (leader + 1) % 3
    links.split([away], [n for n in range(3) if n != away])
    if "brief" in sys.argv:
        threading.Timer(7, links.heal).start()
    if "command" in sys.argv:
        command = [f"{PRODUCT}/bin/cutline", "admin", "accept-metadata-loss", "--http", c.nodes[away]["http"]]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        answer = (400 if done.returncode else 200, done.stdout + done.stderr)
    else:
        answer = c.call(away, "POST", "/_cluster/_accept_metadata_loss", timeout=90)
    say("the override:", brief(answer))
    if "lasting" in sys.argv and answer[0] == 200:
        split_and_take_back(c, away, leader)

if answer[0] == 200:
    end("BUG: the override began a second history beside a leader that serves", 1)
end(*(("ok", 0) if "has a leader" in str(answer[1]) else ("could not stage: it failed for another reason", 2)))
