"""Q26: a search's days follow its `time_zone`. For CET, EET, WET and MET, a `date_histogram` labels its buckets in summer time and
fills them in winter time. So an order of 00:30 on 1 July counts for 30 June, though a `range` in the same zone puts it in July.
A `fixed_interval` also gets a second, empty bucket for each day.

The expected answers are those of OpenSearch 3.9. A 400 is fine too. With the argument `control` the zone is Europe/Berlin.
"""

import sys

from lib import Cluster, say

zone = "Europe/Berlin" if "control" in sys.argv else "CET"
JUNE_1, JUNE_30, JULY_1 = (f"2024-{day}T00:00:00.000+02:00" for day in ("06-01", "06-30", "07-01"))
bugs = []
with Cluster(1, "512m") as c:
    c.create("orders", 1, {"at": "date"}, replicas=0)
    c.bulk(
        0,
        "orders",
        enumerate({"at": at + ":00+02:00"} for at in ("2024-06-30T12:00", "2024-07-01T00:30", "2024-07-01T12:00")),
    )
    for kind, interval, first in (
        ("calendar_interval", "day", JUNE_30),
        ("calendar_interval", "month", JUNE_1),
        ("fixed_interval", "1d", JUNE_30),
    ):
        status, reply = c.call(
            0,
            "POST",
            "/orders/_search?freshness=latest",
            {"size": 0, "aggs": {"a": {"date_histogram": {"field": "at", kind: interval, "time_zone": zone}}}},
        )
        if status not in (200, 400):
            print("could not stage it:", reply)
            sys.exit(2)
        got = status == 200 and [
            (bucket["key_as_string"], bucket["doc_count"]) for bucket in reply["aggregations"]["a"]["buckets"]
        ]
        fine = status == 400 or got == [(first, 1), (JULY_1, 2)]
        say("fine" if fine else "BAD ", kind, interval, got or status)
        if not fine:
            bugs.append(interval)
print(f"BUG: in {zone} an order of 1 July counts for June, by " + ", ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
