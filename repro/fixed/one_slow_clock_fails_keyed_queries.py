"""With one node in trouble, no keyed query to another may fail, and a key moves on at most 10 s after its window (C3, C5, P6).

Dashboards poll two sound nodes of three, with a key of the default window and one of 25 s. The third node's host keeps suspending it for
0.7 s, with its clocks. With `rate` its clock runs at a tenth of the speed instead. With `once` it is suspended only five times, as by a
live migration. With `control` it is paused in the same way, but its clocks go on. Needs root, gcc, nftables and iproute2.
"""

import collections
import sys
import time

from lib.clocks import Clocks
from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end, must

enter()
WINDOWS = [0, 5, 25]
lab = Lab(3, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="slow-keeper")
clocks = Clocks(lab)
lab.found()
must("the index", lab.create("t", 1, {"n": "long"}))
lab.fill("t", [("only", {"n": 0})])
lab.green()
time.sleep(max(WINDOWS) + 2)
busy = {lab.aim("assembler", None), lab.aim("leader", "t")}
victim = next(n for n in lab.nodes if n not in busy)
ages: dict[int, list[int]] = collections.defaultdict(list)
failures: dict[int, list[object]] = collections.defaultdict(list)
until = now() + 50


def poll(node: int, window: int) -> None:
    key = {"cut_key": f"board-{window}", "settings": {"cutline.cut_window": f"{window}s"}} if window else {}
    while now() < until:
        status, reply = lab.sql(node, "SELECT n FROM t", 40, **key)
        if status == 200:
            ages[window].append(reply["cut"]["age_ms"])
        else:
            failures[window].append((status, reply))
        time.sleep(0.3)


pollers = [spawn(poll, node, window) for node in lab.others(victim) for window in WINDOWS]
time.sleep(1)
if "rate" in sys.argv:
    clocks[victim].run_at(0.1)
elif "once" in sys.argv:
    for _ in range(5):
        clocks.suspend([victim], 0.7)
        time.sleep(2)
else:
    while now() < until:
        if "control" in sys.argv:
            lab.signal(victim, "STOP")
            time.sleep(0.7)
            lab.signal(victim, "CONT")
        else:
            clocks.suspend([victim], 0.7)
        time.sleep(0.2)
for each in pollers:
    each.join()
for window in WINDOWS:
    say(f"window {window} s: {len(ages[window])} answers, to {max(ages[window])} ms, {len(failures[window])} failed")
    for failure in failures[window][:1]:
        say(failure)
failed = sum(len(each) for each in failures.values())
if failed or max(ages[5]) > 17_000:
    end(f"BUG: {failed} queries on sound nodes failed, and a key of 5 s kept its cut for {max(ages[5])} ms", 1)
end("ok", 0)
