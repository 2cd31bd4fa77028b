"""A template makes the next index of an alias while one node is paused. Searches of the alias on a sound node then stall or fail (P6).

With `kill` the node is killed. With `control` no index is made.
"""

import sys
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.links import assembler
from lib.verdict import end, must

with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    template = {"mappings": {"properties": {"k": {"type": "long"}}}, "aliases": {"logs": {}}}
    must("template", c.call(0, "PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "template": template}))
    say("first write", brief(c.call(0, "PUT", "/logs-1/_doc/1?refresh=wait_for", {"k": 1})))
    c.green()
    near = assembler(c)
    c.signal((near + 1) % 3, "KILL" if "kill" in sys.argv else "STOP")
    if "control" not in sys.argv:
        spawn(lambda: say("next index", brief(c.call(near, "PUT", "/logs-2/_doc/1", {"k": 1}))))
    answers: list[tuple[float, tuple[int, Any]]] = []

    def search() -> None:
        began = time.time()
        reply = c.call(near, "GET", "/logs/_search")
        answers.append((time.time() - began, reply))

    searches = []
    for _ in range(60):
        searches.append(spawn(search))
        time.sleep(0.25)
    for thread in searches:
        thread.join()
    failed = [reply for _, reply in answers if reply[0] != 200]
    slowest = max(took for took, _ in answers)
    for reply in failed[:2]:
        say(brief(reply, 400))
    if failed or slowest > 5:
        end(f"BUG: {len(failed)} of {len(answers)} searches failed, and the slowest took {slowest:.1f} s", 1)
    end("ok", 0)
