"""With one node dead, no keyed query to another node may fail, and cuts resume within 5 s (C5, P6).

One of six nodes is killed, and after `--rebuild-after` another node takes its vote in the metadata. Dashboards keep loading, with
windows of 5 s and of 25 s, and without a key. With `drain` the voter is drained instead, with no fault at all.
With `twice` it is taken back after 15 s, and the next voter is drained, as in a round of maintenance.
With `rolling` the three voters of four nodes restart in turn, with green in between (O2), and the fourth node is asked.
With `control` the node that is killed has no vote.
"""

import collections
import itertools
import re
import sys
import time

from lib import Cluster, say, spawn
from lib.verdict import end

WINDOWS = [0, 5, 25]
waits: dict[int, list[float]] = collections.defaultdict(list)
failures: list[tuple[int, object]] = []
running, loads = True, itertools.count()


def panel(node: int, window: int) -> None:
    began = time.time()
    key = {"cut_key": f"load-{next(loads)}", "settings": {"cutline.cut_window": f"{window}s"}} if window else {}
    status, reply = c.sql(node, "SELECT count(*) FROM t", **key)
    waits[window].append(time.time() - began)
    if status != 200:
        failures.append((window, reply))


def keep_loading() -> None:
    panels = []
    for node in itertools.takewhile(lambda _: running, itertools.cycle(sound)):
        panels += [spawn(panel, node, window) for window in WINDOWS]
        time.sleep(0.3)
    for each in panels:
        each.join()


def changes_of_voters() -> list[str]:
    logs = "".join(open(f"{c.dir}/{node['name']}.log").read() for node in c.nodes)
    return [line for line in logs.splitlines() if "should be on" in line or "with voters" in line]


ROLLING = "rolling" in sys.argv
with Cluster(4 if ROLLING else 6, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", ("--rebuild-after", "15s")) as c:
    c.create("t", 1, {"n": "long"})
    c.bulk(0, "t", [(1, {"n": 1})])
    c.green()
    time.sleep(max(WINDOWS) + 5)
    leader = next(
        row["name"] for row in c.call(0, "GET", "/_cat/nodes?format=json")[1] if row["metadata_leader"] == "true"
    )
    voters = re.findall(
        r"n\d", next(line for line in changes_of_voters() if "with voters" in line).split("with voters")[1]
    )
    victim = next(n for n in range(6) if f"n{n}" != leader and (f"n{n}" in voters) != ("control" in sys.argv))
    sound = [n for n in range(len(c.nodes)) if (f"n{n}" not in voters if ROLLING else n != victim)]
    loader = spawn(keep_loading)
    time.sleep(3)
    say("the voters are", voters)
    if ROLLING:
        for voter in voters:
            c.stop(int(voter[1:]), "TERM")
            c.start(int(voter[1:]))
            say(voter, "has restarted, and health is green after", c.green(sound[0]))
    elif "drain" in sys.argv:
        say(c.call(sound[0], "POST", f"/_nodes/n{victim}/_drain"))
    elif "twice" in sys.argv:
        say(c.call(sound[0], "POST", f"/_nodes/n{victim}/_drain"))
        time.sleep(15)
        say(c.call(sound[0], "DELETE", f"/_nodes/n{victim}/_drain"))
        following = next(voter for voter in voters if voter not in (leader, f"n{victim}"))
        say(c.call(sound[0], "POST", f"/_nodes/{following}/_drain"))
    else:
        c.stop(victim)
    time.sleep(55)
    running = False
    loader.join()
    print(*changes_of_voters(), sep="\n")
for window in WINDOWS:
    late = sum(wait > 5 for wait in waits[window])
    say(
        f"window {window} s: {len(waits[window])} queries, {late} took over 5 s, the longest {max(waits[window]):.1f} s"
    )
for failure in failures[:3]:
    say(failure)
longest = max(max(each) for each in waits.values())
if failures or longest > 10:
    end(f"BUG: {len(failures)} queries on sound nodes failed, and the slowest took {longest:.1f} s", 1)
end("ok", 0)
