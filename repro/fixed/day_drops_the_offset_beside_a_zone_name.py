"""W23, W17: a day that has both an offset and a zone's name, as in `2024-07-15 GMT+0800`, loses its offset.

It is stored as another instant, and a `_delete_by_query` of what is after it takes that day's own documents.
With the argument `control` the days have only their offsets.
"""

import sys
from datetime import datetime

from lib import Cluster, say
from lib.verdict import end, must

DAY = "2024-07-15"
ZONES = [("zZ", "GMT+0800", "+08:00"), ("XXX z", "+08:00 CST", "+08:00"), ("Z z", "+0530 IST", "+05:30")]
ZONES += [("XXX z", "+01:00 BST", "+01:00"), ("zZ", "GMT-0700", "-07:00")]

wrong: list[str] = []
with Cluster(1, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    for number, (letters, zone, offset) in enumerate(ZONES):
        index = f"days{number}"
        form, text = f"yyyy-MM-dd {letters}", f"{DAY} {zone}"
        if "control" in sys.argv:
            form, text = "yyyy-MM-dd XXX", f"{DAY} {offset}"
        fields = {"day": {"type": "date", "format": form}, "at": {"type": "date"}}
        must("create:", c.call(0, "PUT", f"/{index}", {"mappings": {"properties": fields}}))
        hours = [(hour, {"day": text, "at": f"{DAY}T{hour:02}:30:00{offset}"}) for hour in range(24)]
        must("write:", c.bulk(0, index, hours))
        rows = c.sql(0, f"SELECT DISTINCT epoch_ms(day) FROM {index}", freshness="latest")[1]["rows"]
        meant = datetime.fromisoformat(f"{DAY}T00:00{offset}").timestamp()
        shifts = [(row[0] / 1000 - meant) / 3600 for row in rows]
        after = {"query": {"range": {"at": {"gt": text, "format": form}}}}
        deleted = c.call(0, "POST", f"/{index}/_delete_by_query", after)[1].get("deleted", 0)
        say(f"{text} is stored {shifts} hours off, and gt deletes {deleted} of its own 24 documents")
        if any(shifts) or deleted:
            wrong.append(text)
end(*(("BUG: the offset is dropped from " + ", ".join(wrong), 1) if wrong else ("ok", 0)))
