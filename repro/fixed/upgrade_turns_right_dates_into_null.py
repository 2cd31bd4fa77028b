"""W14, W16, O11, U4, U5: dates that fd08bf64 acknowledged and read rightly become NULL after the upgrade, in silence.

An update of another field does it, and so does the restore of a backup, which says "equal to the backup". The changelog does not mention it.
With the argument `control` the dates have names that this build takes.
"""

import subprocess
import sys

import lib
from lib import PRODUCT, Cluster, say
from lib.history import built
from lib.verdict import end, must

EARLIER = built("fd08bf64")
FIELDS = {"at": {"type": "date", "format": "yyyy-MM-dd HH:mm z||yyyy-MM-dd HH:mm zzzz"}, "paid": {"type": "boolean"}}
NAMES = ["EST", "UTC"] if "control" in sys.argv else ["CST", "CAT", "ET", "Pacific Time", "Central European Time"]


def tool(verb: str) -> None:
    command = [f"{lib.PRODUCT}/bin/cutline", verb, f"{c.dir}/backup", "t", "--http", c.nodes[0]["http"]]
    say(subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()[-1])


def dates(when: str) -> dict[str, str | None]:
    found = dict(c.sql(0, "SELECT _id, at FROM t ORDER BY _id", freshness="latest")[1]["rows"])
    say(when, found)
    return found


lib.PRODUCT = EARLIER
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    must("index:", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": FIELDS}}))
    must("write:", c.bulk(0, "t", [(i, {"at": f"2024-01-15 12:00 {name}"}) for i, name in enumerate(NAMES)]))
    tool("backup")
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    must("finish-upgrade:", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    before = dates("upgraded")
    for key in before:
        must("update:", c.call(0, "POST", f"/t/_update/{key}", {"doc": {"paid": True}}))
    causes = ["an update of another field"] if dates("updated") != before else []
    must("deletion:", c.call(0, "DELETE", "/t"))
    tool("restore")
    causes += ["a restore"] if dates("restored") != before else []
end(*(("BUG: dates are NULL after " + ", and after ".join(causes), 1) if causes else ("ok", 0)))
