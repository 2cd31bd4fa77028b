"""A reshape turns an ambiguous date that does not fit its late field into a guess (M2).

A document has an hour that New York had twice. `at` is then mapped as a date, and reads of it are refused, as they
should be. The index is reshaped to two shards. The document must block the switch, or the reads must still be refused.
With `control` the value is no date at all.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

VALUE = "soon" if "control" in sys.argv else "2024-11-03T01:30[America/New_York]"
QUERY = "SELECT at FROM t WHERE _id = 'a'"
EARLY = {"query": {"range": {"at": {"lt": "2024-11-03T06:00:00Z"}}}}

with Cluster(1, "700m") as c:
    c.create("t", 1, {}, replicas=0)
    must("document", c.bulk(0, "t", [("a", {"at": VALUE})]))
    must("late field", c.call(0, "PUT", "/t/_mapping", {"properties": {"at": {"type": "date"}}}))
    say("before:", brief(c.sql(0, QUERY, freshness="latest")))
    must("reshape", c.call(0, "POST", "/t/_reshape", {"settings": {"number_of_shards": 2}}))
    for _ in range(40):
        state = c.call(0, "GET", "/t/_reshape")[1]
        if state["serving"] == "new" or state["problem"]:
            break
        time.sleep(0.5)
    say("the reshape:", state["stage"], state["problem"])
    after = c.sql(0, QUERY, freshness="latest")
    say("after:", brief(after))
    say("the deletion:", brief(c.call(0, "POST", "/t/_delete_by_query", EARLY)))
    fate = "is kept" if c.call(0, "GET", "/t/_doc/a")[0] == 200 else "is deleted as being before 06:00 UTC"

if after[0] == 200:
    end(f"BUG: after a reshape {VALUE} reads as {after[1]['rows'][0][0]}, and its document {fate}", 1)
end("ok", 0)
