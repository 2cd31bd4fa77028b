"""A write waits while a reshape switches, and does not fail (R5), also if it brings a field that a dynamic index has yet to map (M10).
Writers begin as the switch is asked for, with a new field in each document. With `control` all documents have the same field."""

import collections
import itertools
import sys
import threading
import time

from lib import Cluster, say, spawn
from lib.verdict import end, must

MOST_FIELDS = 950
outcomes: collections.Counter[str] = collections.Counter()
numbers, switched = itertools.count(), threading.Event()
with Cluster(3, "600m") as c:
    must("the index", c.call(0, "PUT", "/t", {"mappings": {"dynamic": True}}))
    c.load("t", 100, lambda n: {"n": n})
    shape = {"settings": {"number_of_shards": 2}, "max_pause": "5s"}
    must("the reshape", c.call(0, "POST", "/t/_reshape?wait_for_completion", shape))

    def write(node: int) -> None:
        while not switched.is_set() and (number := next(numbers)) < MOST_FIELDS:
            field = "n" if "control" in sys.argv else f"f{number}"
            status, reply = c.call(node, "PUT", f"/t/_doc/new-{number}", {field: 1})
            outcomes["saved" if status == 201 else f"{status} {reply['error']['reason']}"] += 1
            time.sleep(0.05 * ("control" in sys.argv))

    switches = 0
    while switches < 12 and outcomes.total() < MOST_FIELDS:
        switched.clear()
        writers = [spawn(write, node % 3) for node in range(6)]
        way = "_switch" if switches % 2 else "_revert"
        must(way, c.call(0, "POST", f"/t/_reshape/{way}?wait_for_completion"))
        switched.set()
        switches += 1
        for writer in writers:
            writer.join()
        time.sleep(1)
say(switches, "switches", dict(outcomes))
if failed := outcomes.total() - outcomes["saved"]:
    end(f"BUG: {failed} of {outcomes.total()} writes failed beside {switches} switches", 1)
end("ok", 0)
