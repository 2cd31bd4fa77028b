"""Many deletes by query send large batches to one shard at once, so its leader refuses some with 429.
Each must send those again, and delete and report exactly its own documents."""

import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib import Cluster, say

TEAMS, EACH = 24, 10_000
with Cluster(1, "2g") as c:
    c.create("events", 1, {"team": "long"}, replicas=0)
    for team in range(TEAMS + 1):
        status, reply = c.bulk(0, "events", [(f"{team}-{n}".ljust(500, "x"), {"team": team}) for n in range(EACH)])
        assert status == 200 and not reply["errors"]

    def expire(team: int) -> Any:
        query = {"query": {"term": {"team": team}}}
        return c.call(0, "POST", f"/events/_delete_by_query?scroll_size={EACH}&max_queue_wait=0", query)

    with ThreadPoolExecutor(TEAMS) as threads:
        replies = list(threads.map(expire, range(TEAMS)))
    left = c.sql(0, "SELECT team, count(*) FROM events GROUP BY 1", freshness="latest")[1]["rows"]
wrong = [reply for reply in replies if reply[0] != 200 or (reply[1]["total"], reply[1]["deleted"]) != (EACH, EACH)]
if wrong or left != [[TEAMS, EACH]]:
    print(f"BUG: {len(wrong)} did not delete their own, such as {wrong[:1]}, and {left} are left")
    sys.exit(1)
retries = sum(reply["retries"]["bulk"] for _, reply in replies)
say(retries, "batches were sent again")
print("ok" if retries else "could not stage: nothing was refused")
sys.exit(0 if retries else 2)
