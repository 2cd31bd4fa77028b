"""A reload of the small side of a join by an alias stops the usual joins, on nodes that have room for one join index.

On nodes with the real size's ratios of rows to memory, `suppliers` is an alias of `suppliers_1`. A second copy is restored as `suppliers_2`,
and the alias moves to it while the usual mix runs. No node may end (promises 8 and 9), and the mix must be answered
throughout.

`control` restores the copy and does not move the alias. With `delete`, the old index is deleted as the alias moves.
It takes about 10 minutes on 8 cores: see scale_model.py.
"""

import os
import shutil
import sys
import threading
import time

from lib import PORT, SCRATCH, Cluster, brief, say, spawn
from lib.scale_model import Model
from lib.verdict import end, must

SNAPSHOTS = f"{SCRATCH}/snapshots-{PORT}"
shutil.rmtree(SNAPSHOTS, ignore_errors=True)
os.makedirs(SNAPSHOTS)


def restore(c: Cluster, name: str) -> None:
    must(
        f"restoring {name}",
        c.call(
            0,
            "POST",
            "/_snapshot/copies/s/_restore?wait_for_completion",
            {"rename_pattern": ".+", "rename_replacement": name},
            300,
        ),
    )
    c.green()


try:
    with Model(opts=f"-Dcutline.snapshot_root={SNAPSHOTS}") as c:
        must("a repository", c.call(0, "PUT", "/_snapshot/copies", {"type": "fs", "settings": {"location": "copies"}}))
        must("a snapshot", c.call(0, "PUT", "/_snapshot/copies/s?wait_for_completion", {"indices": "suppliers"}, 300))
        restore(c, "suppliers_1")
        must("deleting the original", c.call(0, "DELETE", "/suppliers"))
        must(
            "the alias",
            c.call(0, "POST", "/_aliases", {"actions": [{"add": {"index": "suppliers_1", "alias": "suppliers"}}]}),
        )
        c.warm()
        restore(c, "suppliers_2")
        moved = threading.Event()
        if "control" in sys.argv:
            moved.set()
        else:

            def move() -> None:
                time.sleep(12)
                actions = [
                    {"remove": {"index": "suppliers_1", "alias": "suppliers"}},
                    {"add": {"index": "suppliers_2", "alias": "suppliers"}},
                ]
                reply = c.call(0, "POST", "/_aliases", {"actions": actions}, 300)
                say("the alias has moved:", brief(reply))
                if "delete" in sys.argv:
                    say("the old index is deleted:", brief(c.call(0, "DELETE", "/suppliers_1")))
                if reply[0] == 200:
                    moved.set()

            spawn(move)
        shares = []
        for _ in range(5):
            is_last = moved.is_set()
            if not c.out_of_heap():
                shares.append(c.mix(70, 100)[0])
                c.show()
            if is_last:
                break
        if dead := c.out_of_heap():
            end(f"BUG: {dead} ran out of heap after the alias had moved", 1)
        if not moved.is_set():
            end("BUG: the alias did not move", 1)
        if min(shares) < 0.95:
            end(
                "BUG: as the alias moved, these shares of the joins were answered in each 60 s: "
                + ", ".join(f"{s:.0%}" for s in shares),
                1,
            )
        end("ok", 0)
finally:
    shutil.rmtree(SNAPSHOTS, ignore_errors=True)
