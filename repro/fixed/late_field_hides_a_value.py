"""A field that is mapped after 19.99 was written must never leave that out of a sum or a join in silence (N3).

The value is kept by an update, so that it lies in a row that was parsed for the field. It must be named through a join index, a restart
and a snapshot. With `earlier` the last release writes the rows, maps the field and builds the join index.
"""

import os
import shutil
import sys
import time

import lib
from lib import PORT, SCRATCH, Cluster, say
from lib.history import built
from lib.verdict import end, must

ROOT, ROWS = f"{SCRATCH}/snapshots-{PORT}", 200_000
JOIN = "SELECT sum(p) FROM {} o JOIN shops s ON o.shop = s.shop WHERE s.size = 1"
product = lib.PRODUCT
faults: list[str] = []
if "earlier" in sys.argv:
    lib.PRODUCT = built()


def expect(when: str, index: str, rows: list[list[int]] | None) -> None:
    """Without rows, the document must be named."""
    status, reply = c.sql(0, JOIN.format(index), freshness="latest")
    right = reply.get("rows") == rows if rows else status == 400 and f"document [odd] of index [{index}]" in str(reply)
    say(when, status, reply.get("rows") or str(reply)[:120])
    if not right:
        faults.append(when)


def restart() -> None:
    c.stop(0, "TERM")
    c.start(0)
    c.green()


shutil.rmtree(ROOT, ignore_errors=True)
os.makedirs(ROOT)
with Cluster(1, "1g", f"-Dcutline.snapshot_root={ROOT} -Dcutline.projections=on -Dcutline.key_numbers=on") as c:
    c.create("shops", 2, {"shop": "long", "size": "long"}, replicas=0)
    c.create("orders", 2, {"shop": "long"}, replicas=0)
    c.load("shops", 1000, lambda i: {"shop": i, "size": i % 10})
    must("the odd one", c.bulk(0, "orders", [("odd", {"shop": 1, "p": 19.99})]))
    must("the field", c.call(0, "PUT", "/orders/_mapping", {"properties": {"p": {"type": "long"}}}))
    must("the update", c.call(0, "POST", "/orders/_update/odd", {"doc": {"note": "kept"}}))
    c.load("orders", ROWS, lambda i: {"shop": i % 1000, "p": 1})
    asked = {} if "earlier" in sys.argv else {"settings": {"cutline.ignore_malformed": True}}
    for _ in range(50):
        c.sql(0, JOIN.format("orders"), **asked)
        time.sleep(0.1)
    if not c.metric(0, "cutline_joins_by_numbers"):
        end("could not stage: no join went by a join index", 2)
    if "earlier" in sys.argv:
        lib.PRODUCT = product
        restart()
        must("the end of the upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    expect("at first", "orders", None)
    must("the repository", c.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": f"{ROOT}/r"}}))
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion=true", {"indices": "orders"}))
    restart()
    expect("after a restart", "orders", None)
    must("mending", c.call(0, "POST", "/orders/_update/odd", {"doc": {"p": 20}}))
    expect("mended", "orders", [[ROWS // 10 + 20]])
    renaming = {"rename_pattern": "orders", "rename_replacement": "copy"}
    must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion=true", renaming))
    expect("restored", "copy", None)
    lenient = {"properties": {"p": {"type": "long", "ignore_malformed": True}}}
    must("the option", c.call(0, "PUT", "/copy/_mapping", lenient))
    must("a word", c.bulk(0, "copy", [("word", {"shop": 1, "p": "none"})]))
    restart()
    expect("given up", "copy", [[ROWS // 10]])
shutil.rmtree(ROOT, ignore_errors=True)

end(f"BUG: wrong {', '.join(faults)}" if faults else "ok", int(bool(faults)))
