"""P6, P9: within capacity, a node that can reach all others refuses no bulk.

One of three nodes is cut off for 25 s, while its clients go on sending bulks at a rate that it bore before. When the links are back, the
writes that have waited are answered late. The node took that for a flood, and refused new bulks until they were through.

With `control` no link is cut. It needs root: see promise_lab.py.
"""

import sys
import time

from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end

BULKS_PER_SECOND = 25
BODY = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":{i},"pad":"{i:0200d}"}}\n' for i in range(100))

enter()
lab = Lab(3, "1g", "-Dcutline.cores=2", name="healed")
lab.found()
lab.create("log", 6, {"k": "long"})
lab.green()
failures: list[tuple[float, str]] = []


def send() -> None:
    sent = now()
    status, reply = lab.call(2, "POST", "/log/_bulk", BODY)
    if status != 200 or reply["errors"]:
        failures.append((sent, f"{status} {str(reply)[:200]}"))


def offer(seconds: int) -> None:
    began = now()
    for count in range(seconds * BULKS_PER_SECOND):
        time.sleep(max(0, began + count / BULKS_PER_SECOND - now()))
        spawn(send)


offer(15)
if any(sent > now() - 5 for sent, _ in failures):
    end("could not stage: the cluster does not bear that rate", 2)
if "control" not in sys.argv:
    lab.split([2], [0, 1])
offer(25)
lab.heal()
healed = now()
offer(25)
late = sorted((sent - healed, text) for sent, text in failures if sent > healed)
say(f"{len(failures) - len(late)} bulks failed that were sent before the links were back")
if late:
    end(f"BUG: {len(late)} bulks failed, sent up to {late[-1][0]:.1f} s after the links were back: {late[0][1]}", 1)
end("ok", 0)
