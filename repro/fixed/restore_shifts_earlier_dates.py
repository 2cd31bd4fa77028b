"""A restore gives the rows of its backup (O11, O12, U4), and the changelog says that restored documents keep their
dates. Dates that were written before `finish-upgrade` are read by the new rules when they are restored, and move by up
to twelve hours. `restore` says "equal to the backup".
"""

import subprocess
from typing import Any

import lib
from lib import PRODUCT, Cluster, say
from lib.history import built
from lib.verdict import end, must

EARLIER = built("fd08bf64")
FORMATS = "yyyy-MM-dd HH:mm z||yyyy-MM-dd hh:mm:ss||yyyy-MM-dd HH:mm:ss||strict_date_optional_time"
MAPPING = {"properties": {"at": {"type": "date", "format": FORMATS}}}
DATES = ["2024-07-01 12:00 PST", "2024-07-01 12:00:00", "1935-06-01T12:00:00Europe/Amsterdam"]


def run(verb: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", verb, f"{c.dir}/backup", "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True)
    say(verb, done.returncode, done.stdout.strip())
    if done.returncode:
        end(f"could not stage: {done.stderr}", 2)


def instants() -> Any:
    return [row[0] for row in c.sql(0, "SELECT at FROM t ORDER BY _id", freshness="latest")[1]["rows"]]


lib.PRODUCT = EARLIER
with Cluster(1, "400m") as c:
    must("the index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": MAPPING}))
    c.load("t", len(DATES), lambda i: {"at": DATES[i]})
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    before = instants()
    run("backup")
    must("the deletion", c.call(0, "DELETE", "/t"))
    run("restore")
    after = instants()

if after != before:
    end(f"BUG: the dates {before} were restored as {after}", 1)
end("ok", 0)
