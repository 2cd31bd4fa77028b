"""Q27: a search of `logs-*`, at no particular cut, fails with 503 while one of its indices is being deleted.

A pattern means the indices of its cut, so the search should give the hits with that index or without it. With `control` the indices that
are deleted lie outside the pattern.
"""

import collections
import sys
import threading
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

OLD = [f"{'other' if 'control' in sys.argv else 'logs'}-{day}" for day in range(6)]
statuses: collections.Counter[int] = collections.Counter()
errors: collections.Counter[str] = collections.Counter()
done = threading.Event()


def search() -> None:
    while not done.wait(0.02):
        reply = c.call(0, "GET", "/logs-*/_search?size=0")
        statuses[reply[0]] += 1
        if reply[0] not in (200, 429):
            errors[brief(reply, 150)] += 1


with Cluster(1, "512m") as c:
    for index in ["logs-today", *OLD]:
        c.create(index, 1, {"n": "long"}, replicas=0)
        c.load(index, 10, lambda i: {"n": i})
    searching = spawn(search)
    for index in OLD:
        time.sleep(1)
        must(f"delete {index}", c.call(0, "DELETE", f"/{index}"))
    done.set()
    searching.join()

say(dict(statuses), dict(errors))
if errors:
    end(f"BUG: {errors.total()} of {statuses.total()} searches of a pattern failed on a healthy node", 1)
end("ok", 0)
