"""Q22, Q26, W17: a range's bound that is a day with a zone's abbreviation ends at midnight in UTC, and not in that zone.

So `gt: "2024-01-15 AEST"` matches from 10:00 on that day, and a `_delete_by_query` deletes 14 hours of documents that it should spare.
With the argument `control` the bounds have numeric offsets.
"""

import sys

from lib import Cluster, say
from lib.verdict import end, must

DAYS = [("2024-01-15", "AEST", "+10:00"), ("2024-07-15", "CET", "+01:00"), ("2024-07-15", "MST", "-07:00")]
DAYS += [("2024-07-15", "BST", "+01:00")]

control = "control" in sys.argv
wrong: list[str] = []
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for day, name, offset in DAYS:
        index = name.lower()
        c.create(index, 1, {"at": "date"}, replicas=0)
        must("write:", c.bulk(0, index, [(hour, {"at": f"{day}T{hour:02}:30:00{offset}"}) for hour in range(24)]))
        bound, form = (f"{day} {offset}", "yyyy-MM-dd XXX") if control else (f"{day} {name}", "yyyy-MM-dd z")
        through, after = ({"query": {"range": {"at": {side: bound, "format": form}}}} for side in ("lte", "gt"))
        counted = c.call(0, "POST", f"/{index}/_count?freshness=latest", through)
        must("count:", counted)
        swept = c.call(0, "POST", f"/{index}/_delete_by_query", after)
        must("delete:", swept)
        count, deleted = counted[1]["count"], swept[1]["deleted"]
        say(f"of the 24 documents of {bound}, lte counts {count}, and gt deletes {deleted}")
        if (count, deleted) != (24, 0):
            wrong.append(f"{deleted} of {bound}")
end(*(("BUG: a deletion of what is after a day took that day's own: " + ", ".join(wrong), 1) if wrong else ("ok", 0)))
