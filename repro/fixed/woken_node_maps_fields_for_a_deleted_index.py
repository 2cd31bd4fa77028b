"""M7, M9, M10, M13, B5: a pause may cost time, but never a right answer. Bug 112 is back if the write brings a new field.

One node is paused. Meanwhile three dynamic indices are deleted, and all of this is acknowledged:

  orders   becomes an alias of another index, as after a reindex;
  logs-1   is left to its template;
  prices   is made again, since its `dynamic_templates` cut every number to a whole one.

Then each gets a write with a new field, through the paused node. As it wakes, the first two get 404, which sinks drop. The third is
acknowledged, and maps the field in the new index by the rule of the deleted one. From then on 19.99 is 19, through every node.

A 5xx or 429 passes. With `control` no node is paused.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

DYNAMIC = {"mappings": {"dynamic": True}}
WHOLE = {"whole": {"match_mapping_type": "double", "mapping": {"type": "long", "coerce": True}}}
wrong: list[str] = []


def write(c: Any, n: int, index: str) -> None:
    reply = c.call(n, "PUT", f"/{index}/_doc/1", {"price": 19.99})
    say(index, brief(reply, 120))
    if reply[0] == 404:
        wrong.append(f"404 for a write to {index}")


with Cluster(3, "512m") as c:
    must("template", c.call(0, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": DYNAMIC}))
    for name in ("orders", "orders-v2", "logs-1"):
        must(name, c.call(0, "PUT", "/" + name, DYNAMIC))
    must("prices", c.call(0, "PUT", "/prices", {"mappings": {"dynamic_templates": [WHOLE]}}))
    c.green()
    nodes = c.call(0, "GET", "/_cat/nodes?format=json")[1]
    sound = next(int(row["name"][1:]) for row in nodes if row["cut_assembler"] == "true")
    paused = (sound + 1) % 3
    for name in ("orders", "logs-1", "prices") * 20:
        c.call(paused, "PUT", f"/{name}/_doc/0", {"n": 1})
    if "control" not in sys.argv:
        c.signal(paused, "STOP")
    for name in ("orders", "logs-1", "prices"):
        must(f"delete {name}", c.call(sound, "DELETE", "/" + name))
    must("alias", c.call(sound, "PUT", "/orders-v2/_alias/orders"))
    must("prices, without the rule", c.call(sound, "PUT", "/prices", DYNAMIC))
    writers = [spawn(write, c, paused, name) for name in ("orders", "logs-1", "prices")]
    time.sleep(0.3)
    c.signal(paused, "CONT")
    for writer in writers:
        writer.join()
    say("a write through a sound node", brief(c.call(sound, "PUT", "/prices/_doc/2", {"price": 0.75}), 60))
    say(brief(c.call(sound, "GET", "/prices/_mapping")))
    answer = c.sql(sound, "SELECT price FROM prices WHERE _id = '2'", freshness="latest")
    must("its price", answer)
    if answer[1]["rows"] != [[0.75]]:
        wrong.append(f"the new index has the deleted one's rule, and reads 0.75 as {answer[1]['rows']}")

if wrong:
    end("BUG: " + "; ".join(sorted(wrong)), 1)
end("ok", 0)
