"""`_delete_by_query` deletes only the version that it read (W17), and no condition on a lost version is met (W4).

A sweep reads an expired document, which its owner then renews. The only replica crashes with a bad byte in an earlier write, so the
salvage gives the renewed version the number that the sweep read. The sweep's batch waits through accept-data-loss, and deletes it.
With `control` the loss is accepted before that batch is sent. The sweep then stops, and the document stays.
"""

import sys
import time
from pathlib import Path

from lib import Cluster, brief, say, spawn
from lib.verdict import end, must

PAUSE = 40 if "control" in sys.argv else 8
SWEEP = f"/t/_delete_by_query?scroll_size=1&requests_per_second={1 / PAUSE}"

with Cluster(3, "400m", "-Dcutline.cores=1 -XX:TieredStopAtLevel=1") as c:
    c.create("t", 1, {"state": "keyword"}, replicas=0)
    c.green()
    holder = int(c.call(0, "GET", "/_cat/shards/t?format=json")[1][0]["node"][1:])
    near = (holder + 1) % 3
    c.call(near, "PUT", "/t/_doc/first", {"state": "expired"})
    c.bulk(near, "t", [("other", {"text": "<spoiled>"}), ("another", {})])
    c.call(near, "PUT", "/t/_doc/second?refresh=wait_for", {"state": "expired"})
    query = {"query": {"term": {"state": "expired"}}}
    sweep = spawn(lambda: say("the sweep", brief(c.call(near, "POST", SWEEP, query), 700)))
    while sweep.is_alive() and c.call(near, "GET", "/t/_doc/first")[0] != 404:
        time.sleep(0.1)
    next_batch = time.time() + PAUSE
    must("the renewal", c.call(near, "PUT", "/t/_doc/second", {"state": "renewed"}))
    c.call(near, "PUT", "/t/_doc/last?refresh=wait_for", {})
    c.stop(holder)
    (log,) = (p for p in Path(c.nodes[holder]["data"]).glob("groups/**/log_*") if b"<spoiled>" in p.read_bytes())
    with log.open("r+b") as file:
        file.seek(file.read().index(b"<spoiled>"))
        file.write(b"!")
    c.start(holder)
    if "control" not in sys.argv:
        time.sleep(max(0, next_batch + 4 - time.time()))
    must("accept-data-loss", c.call(near, "POST", "/t/_accept_data_loss", timeout=150))
    sweep.join()
    c.green(near)
    must("the write after the renewal", c.call(near, "GET", "/t/_doc/last"))
    say("the renewed document", brief(renewed := c.call(near, "GET", "/t/_doc/second")))
if renewed[0] == 404:
    end("BUG: the sweep deleted a version that it had not read, and that does not match its query", 1)
end(*(("ok", 0) if renewed[0] == 200 else ("could not stage: the last read", 2)))
