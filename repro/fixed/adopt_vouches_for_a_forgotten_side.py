"""adopt_vouches_for_a_forgotten_side.py [control]: `adopt` vouches for an old side once its deletion is forgotten.

An index goes on after `accept-data-loss` without its only replica, which returns to forgotten/. It takes another
write and is deleted, and so are 500 other indices. Its deleted replica is then removed, as after a day. `adopt` must
doubt what is left, which lacks that write. With `control` no other index is deleted. It wants six cores.
"""

import glob
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, brief, say
from lib.verdict import end, must


def come_and_go(number: int) -> int:
    c.create(f"other{number}", 1, {}, replicas=0, n=kept)
    return int(c.call(kept, "DELETE", f"/other{number}")[0])


with Cluster(3, "500m") as c:
    c.create("t", 1, {"k": "long"}, replicas=0)
    uuid = c.call(0, "GET", "/t/_settings")[1]["t"]["settings"]["index"]["uuid"]
    must("a write", c.bulk(0, "t", [("early", {"k": 1})]))
    away = int(c.call(0, "GET", "/_cat/shards/t?format=json")[1][0]["node"][1:])
    kept = (away + 1) % 3
    c.stop(away)
    for _ in range(30):
        if (accepted := c.call(kept, "POST", "/t/_accept_data_loss", timeout=120))[0] == 200:
            break
        time.sleep(1)
    must("the loss", accepted)
    c.start(away)
    while not glob.glob(f"{c.dir}/n*/forgotten/*"):
        time.sleep(0.5)
    must("a later write", c.bulk(kept, "t", [("late", {"k": 2})]))
    must("delete", c.call(kept, "DELETE", "/t"))
    with ThreadPoolExecutor(16) as pool:
        if set(pool.map(come_and_go, range(0 if "control" in sys.argv else 500))) - {200}:
            end("could not stage: a deletion failed", 2)
    time.sleep(2)
    for folder in glob.glob(f"{c.dir}/n*/deleted/*"):
        shutil.rmtree(folder, ignore_errors=True)
    answer = c.call(kept, "POST", f"/_adopt/t-{uuid}?as=back&wait_for_completion")
    say("adopt:", brief(answer, 400))

if answer[0] == 200:
    end("BUG: adopt has no doubt about a side that lacks an acknowledged write", 1)
elif "went on without" not in str(answer[1]):
    end("could not stage: it was refused for another reason", 2)
end("ok", 0)
