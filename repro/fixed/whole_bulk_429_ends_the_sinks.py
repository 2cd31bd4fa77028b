"""A backfill ends Flink's job in spite of its backoff, since bulks get 429 as a whole (W27).

Flink's sink retries only items that get 429 in an answer of 200. Here each of 48 writers keeps one bulk of 1,000 under way, as a subtask does.
With `control` there is one writer.
"""

import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

statuses: list[int] = []


def subtask(number: int) -> None:
    first = 0
    while time.time() < until:
        events = [(f"{number}-{n}", {"n": n, "text": f"an event {n}"}) for n in range(first, first + 1_000)]
        statuses.append(c.bulk((number + first // 1_000) % 3, "events", events)[0])
        if statuses[-1] != 200:
            return
        first += 1_000


with Cluster(3, "1g", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("events", 1, {"n": "long", "text": "text"})
    until = time.time() + 10
    for thread in [spawn(subtask, number) for number in range(1 if "control" in sys.argv else 48)]:
        thread.join()
say({status: statuses.count(status) for status in set(statuses)})
if 429 in statuses:
    end(f"BUG: {statuses.count(429)} subtasks got 429 for a whole bulk", 1)
end(*(("ok", 0) if set(statuses) == {200} else ("could not stage: a bulk failed", 2)))
