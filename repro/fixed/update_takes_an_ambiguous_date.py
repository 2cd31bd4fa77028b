"""W23: a date that is ambiguous is refused. `PUT` refuses these dates, and so must an update that sends them.

An update of an existing document stores each with a guessed instant. 10:00 IST becomes 10:00 UTC, which is none of its meanings.
With `control` the updates send dates that have one meaning."""

import sys

from lib import Cluster, say
from lib.verdict import end, must

FIELDS = {"named": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}, "plain": {"type": "date"}}
DATES = [
    ("named", "2024-01-15 10:00 IST"),
    ("named", "2024-01-15 10:00 CST"),
    ("plain", "2024-10-27T02:30:00[Europe/Berlin]"),
    ("plain", "2024-03-31T02:30:00[Europe/Berlin]"),
]
if "control" in sys.argv:
    DATES = [("named", "2024-01-15 10:00 EST"), ("plain", "2024-10-27T02:30:00+01:00")]
guessed = []

with Cluster(1, "512m") as c:
    must(
        "the index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": FIELDS}})
    )
    must("the documents", c.bulk(0, "t", [(i, {"note": "old"}) for i in range(len(DATES))]))
    for i, (field, date) in enumerate(DATES):
        put = c.call(0, "PUT", f"/t/_doc/whole-{i}", {field: date})[0]
        update = c.call(0, "POST", f"/t/_update/{i}", {"doc": {field: date}})[0]
        rows = c.sql(0, f"SELECT {field} FROM t WHERE _id = '{i}'", freshness="latest")[1].get("rows")
        say(f"{date}: PUT {put}, update {update}, column {rows}")
        if put == 400 and update == 200:
            guessed.append(f"{date} as {rows[0][0] if rows else 'an error'}")

if guessed:
    end(f"BUG: an update took {len(guessed)} of {len(DATES)} dates that PUT refuses, such as {guessed[0]}", 1)
end("ok", 0)
