"""Steps of one node's wall clock end tombstones early, so a deleted document returns.

Promised (W15, W8, and the fault model: "Wall clocks may be set to anything. None of that gives a wrong answer"): a delete holds against
older external versions for at least 10 minutes.

What happens: LogClock takes up to 20 s of every step forwards, and gives nothing back for a step backwards. Its bound is for each entry,
and not for each second that really passes. Tombstones have one minute to spare, so four steps break the promise. Here the leader's clock
is set back and forth by a minute, as when two time services disagree, and the tombstone is gone in seconds.

Needs root, as promise_lab.py does. With `control` the clock is left alone.
"""

import sys
import time
from typing import Any

from lib.promise_lab import Lab, enter, now, say

enter()
lab = Lab(3, "512m", name="clock")
lab.found()
lab.create("orders", 1, {"n": "long"})
lab.green()
leader = next(int(row["node"][1:]) for row in lab.table("shards") if row["prirep"] == "p")


def versioned(method: str, version: Any, body: Any = None) -> Any:
    return lab.call(0, method, f"/orders/_doc/a?version={version}&version_type=external", body)[0]


if (versioned("PUT", 4, {"n": 4}), versioned("DELETE", 6)) != (201, 200):
    print("could not stage it")
    sys.exit(2)
deleted = now()
for step in range(80):
    lab.disk[leader].shift_clock(0 if "control" in sys.argv or step % 2 else 60)
    lab.call(0, "PUT", "/orders/_doc/other", {"n": step})
    time.sleep(0.1)
status, seconds = versioned("PUT", 5, {"n": 5}), now() - deleted
say(f"version 5, sent {seconds:.0f} s after the delete of version 6:", status, lab.call(0, "GET", "/orders/_doc/a"))
if status < 300:
    print(f"BUG: a deleted document has returned in an older version, {seconds:.0f} s after its delete")
    sys.exit(1)
print("ok" if status == 409 else "could not stage it")
sys.exit(0 if status == 409 else 2)
