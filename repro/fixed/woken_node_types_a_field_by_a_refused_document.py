"""A field is declared while a node is paused. A bulk that is sent to that node afterwards has its other new fields typed by the wrong document.

In `a` a refused document makes `qty` a text for good. In `b` a sound document is passed over, so `code` is a number, and that document gets 400
(M10, M1, W11; the rest of bug 217). With `control` the node is not paused.
"""

import http.client
import json
import sys

from lib import Cluster, say, spawn
from lib.links import assembler
from lib.verdict import end, must

DECLARED = {"a": "long", "b": "keyword"}
DOCUMENTS = [
    ("a", {"ref": "unknown", "qty": "n/a"}),
    ("a", {"ref": 2, "qty": 7}),
    ("b", {"ref": 1}),
    ("b", {"ref": "x", "code": "A-1"}),
    ("b", {"ref": 2, "code": 7}),
]


def declare(index: str) -> None:
    must("the field", c.call(near, "PUT", f"/{index}/_mapping", {"properties": {"ref": {"type": DECLARED[index]}}}))


with Cluster(3, "400m", "-Dcutline.cores=2") as c:
    for name in ("warm", *DECLARED):
        must(name, c.call(0, "PUT", f"/{name}", {"mappings": {"dynamic": True}}))
    c.green()
    near = assembler(c)
    away = (near + 1) % 3
    for i in range(20):
        c.bulk(away, "warm", [(i, {"k": i, "s": "x"})])
    links = {name: http.client.HTTPConnection(c.nodes[away]["http"], timeout=60) for name in DECLARED}
    for link in links.values():
        link.request("GET", "/")
        link.getresponse().read()
    if "control" not in sys.argv:
        c.signal(away, "STOP")
    # The node's open poll gets this change, and not the next.
    must("another change", c.call(near, "PUT", "/warm/_mapping", {"properties": {"other": {"type": "long"}}}))
    for thread in [spawn(declare, name) for name in DECLARED]:
        thread.join()
    for name, link in links.items():
        body = "".join(f'{{"index":{{}}}}\n{json.dumps(source)}\n' for index, source in DOCUMENTS if index == name)
        link.request("POST", f"/{name}/_bulk", body, {"Content-Type": "application/json"})
    c.signal(away, "CONT")
    for name, link in links.items():
        say(name, [item["index"]["status"] for item in json.load(link.getresponse())["items"]])
    wrong = []
    for name, field, wanted in (("a", "qty", "long"), ("b", "code", "text")):
        fields = c.call(near, "GET", f"/{name}/_mapping")[1][name]["mappings"]["properties"]
        say(name, fields)
        if field in fields and fields[field]["type"] != wanted:
            wrong.append(f"{field} is {fields[field]['type']} and not {wanted}")
if wrong:
    end("BUG: " + ", and ".join(wrong), 1)
end("ok", 0)
