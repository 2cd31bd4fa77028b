"""Some tens of requests of 25 KB, each of which creates an empty index within the limits, end nodes, and again at each start.

docs/operating/resources.md promises that what does not fit a node's memory is refused. Views, templates and named cuts each have a limit in all,
since every node stores the metadata whole. Mappings have none, and a field keeps the full name of each nested field around it. So 990
fields that lie eight deep, under one long name, take 6 MB. The whole state is encoded at each change and decoded at each start, with no
charge. The right `admin` on one prefix of names is enough. The control makes 50 such indices with a short name.
It runs one node, or with the argument `three` three, which takes about six minutes."""

import json
import subprocess
import sys
import time
from typing import Any

from lib import PRODUCT, Cluster, brief, say
from lib.verdict import end, must

control = "control" in sys.argv
properties: dict[str, Any] = {f"{i:03}": {"type": "keyword"} for i in range(990)}
for name in "abcdefg":
    properties = {name: {"type": "nested", "properties": properties}}
body = json.dumps(
    {"mappings": {"properties": {"n" if control else "\u540d" * 235: {"type": "nested", "properties": properties}}}},
    separators=(",", ":"),
)
everyone = range(3 if "three" in sys.argv else 1)


def dead() -> Any:
    return [n for n in everyone if not c.alive(n)]


def restart(n: Any) -> None:
    try:
        subprocess.run(
            [f"{PRODUCT}/bin/cutline", "cluster", "start-node", "--dir", c.dir, c.nodes[n]["name"]],
            env=c.env,
            capture_output=True,
            timeout=60,
        )
    except subprocess.TimeoutExpired:
        pass
    c.nodes = json.load(open(f"{c.dir}/cluster.json"))["nodes"]


with Cluster(len(everyone), "1g") as c:
    c.create("orders", 1, {"k": "long"}, len(everyone) - 1)
    c.green()
    must("a write", c.bulk(0, "orders", [(1, {"k": 1})]))
    failures = 0
    for i in range(50):
        s, r = c.call(i % len(everyone), "PUT", f"/t{i}", body, timeout=60)
        say(f"index {i}, {len(body)} bytes:", brief((s, r), 120))
        failures += s != 200
        if 400 <= s < 500 or failures == 3 or dead():
            break
    time.sleep(5)
    first = dead()
    say("dead nodes:", first)
    if not first:
        well = all(c.call(n, "GET", "/orders/_doc/1", timeout=30)[0] == 200 for n in everyone)
        end("ok", 0) if well else end("BUG: another index no longer answers", 1)
    later = []
    for _ in range(2):
        for n in everyone:
            if c.alive(n):
                c.stop(n)
        for n in everyone:
            restart(n)
        time.sleep(20)
        replies = [
            c.call(n, method, path, timeout=25)[0]
            for method, path in [("GET", "/orders/_doc/1"), ("DELETE", "/t0")]
            for n in everyone
        ]
        later.append(dead())
        say("after a restart of all, GET and DELETE get", replies, "and the dead are", later[-1])
    end(f"BUG: empty indices ended the nodes {first}, and after two restarts the dead were {later}", 1)
