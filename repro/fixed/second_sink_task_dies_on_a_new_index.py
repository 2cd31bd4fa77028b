"""A task of Kafka Connect's sink dies if another task has just begun to create its index (W27).

Each task sends what Aiven's sink 4.2 does: `PUT /{topic}`, where "already exists" counts as success, and then its bulk.
An item that fails with 503 ends the task. With `control` an empty template matches the topics.
"""

import sys
import threading

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

TASKS = 3
TOPICS = 6
together = threading.Barrier(TASKS)
dead: list[str] = []
finished: list[str] = []


def task(n: int, topic: str) -> None:
    together.wait()
    status, reply = c.call(n, "PUT", f"/{topic}?wait_for_active_shards=1", {"mappings": {"dynamic": "true"}})
    if status != 200 and "resource_already_exists_exception" not in str(reply):
        say("create", brief((status, reply)))
        return
    item = c.bulk(n, topic, [(n, {"n": n})])[1]["items"][0]["index"]
    say(topic, "task", n, "create:", status, "write:", item["status"], item.get("error", ""))
    (finished if item["status"] == 201 else dead).append(topic)


with Cluster(3, "512m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.green()
    if "control" in sys.argv:
        must("template", c.call(0, "PUT", "/_index_template/topics", {"index_patterns": ["topic*"]}))
    for number in range(TOPICS):
        for thread in [spawn(task, n, f"topic{number}") for n in range(TASKS)]:
            thread.join()
if dead:
    end(f"BUG: {len(dead)} of {TASKS * TOPICS} tasks got a failed item in a healthy cluster", 1)
end(*(("ok", 0) if len(finished) == TASKS * TOPICS else ("could not stage: a task did not write", 2)))
