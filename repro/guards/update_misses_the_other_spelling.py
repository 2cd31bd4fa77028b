"""`update` merges `doc` into the document (W5), and `null` is a missing field. The column o.g may be spelled {"o.g": …} or {"o": {"g": …}}.
An update that uses the other spelling than the source is acknowledged and leaves the old value, or is refused. If the field is mapped later, it is NULL (M2)."""

import json
import sys

from lib import Cluster, say

DOTTED, NESTED = lambda v: {"o.g": v}, lambda v: {"o": {"g": v}}
CASES: dict[str, tuple] = {  # index, source, update, the column afterwards
    "the same spelling": ("t", DOTTED(2), DOTTED(None), None),
    "null, nested over dotted": ("t", DOTTED(2), NESTED(None), None),
    "null, dotted over nested": ("t", NESTED(2), DOTTED(None), None),
    "null for the whole object": ("t", DOTTED(2), {"o": None}, None),
    "a value, nested over dotted": ("t", DOTTED(2), NESTED(3), 3),
    "a value, dotted over nested": ("t", NESTED(2), DOTTED(3), 3),
    "a value, mapped later": ("late", NESTED(2), DOTTED(3), 3),
}

with Cluster(1, "400m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"o.g": "long"}, replicas=0)
    c.create("late", 1, {"k": "long"}, replicas=0)
    statuses, wrong = {}, []
    for id, (name, (index, source, update, _)) in enumerate(CASES.items()):
        if c.call(0, "PUT", f"/{index}/_doc/{id}", source)[0] != 201:
            print("could not stage:", name)
            sys.exit(2)
        statuses[name] = c.call(0, "POST", f"/{index}/_update/{id}", {"doc": update})[0]
    if c.call(0, "PUT", "/late/_mapping", {"properties": {"o.g": {"type": "long"}}})[0] != 200:
        print("could not stage: no late field")
        sys.exit(2)
    for id, (name, (index, _, _, due)) in enumerate(CASES.items()):
        [[column]] = c.sql(0, f"""SELECT "o.g" FROM {index} WHERE _id = '{id}'""", freshness="latest")[1]["rows"]
        say(
            f"{name}: {statuses[name]}, the column is {column} where {due} is due, the source is",
            json.dumps(c.call(0, "GET", f"/{index}/_doc/{id}")[1]["_source"]),
        )
        if column != due:
            wrong.append(f"{name} ({statuses[name]})")
if wrong:
    print("BUG: the update is not in the column:", "; ".join(wrong))
    sys.exit(1)
print("ok")
