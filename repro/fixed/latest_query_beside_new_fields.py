"""Q2, Q9: `latest` waits for one cut. While a feed brings new fields to a dynamic index, a query that reads none of them never ends:
each new field makes it drop its cut and wait for another. So do a `latest` search, `_delete_by_query` and `backup`.

With the argument `control` the feed always sends the same field."""

import sys
import threading
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

with Cluster(1) as c:
    must("create", c.call(0, "PUT", "/events", {"settings": {"number_of_shards": 3}, "mappings": {"dynamic": True}}))
    done = threading.Event()

    def feed() -> None:
        for i in range(900):
            c.call(0, "PUT", f"/events/_doc/{i}", {f"f{0 if 'control' in sys.argv else i}": i})
            if done.wait(0.05):
                return

    writer = spawn(feed)
    time.sleep(1)
    replies = [c.sql(0, "SELECT count(*) FROM events", freshness="latest", statement_timeout="8s") for _ in range(3)]
    done.set()
    writer.join()
for reply in replies:
    say(brief(reply))
failed = sum(status != 200 for status, _ in replies)
end(f"BUG: {failed} of 3 counts failed beside new fields" if failed else "ok", 1 if failed else 0)
