"""steady_layout.py [OUTAGE_SECONDS [JOINS_A_SECOND]]

Six nodes in three zones become twelve, and then a zone is killed for OUTAGE_SECONDS (300) and returns, all beside
dashboards at a third of what the six can answer. The nodes must end in four whole sets with equal shares, the outage
must move nothing, and no join to a living node may fail. It prints each phase's p99. ORDERS (200000) sizes the data.
"""

import os
import sys
import time
from collections import Counter, defaultdict

from lib import say, spawn
from lib.by_hand import Nodes
from lib.dashboards import Dashboards, Shop

OUTAGE = float(sys.argv[1]) if sys.argv[1:] else 300
LOST = (2, 5, 8, 11)


def launch(cluster: Nodes, slot: int) -> None:
    cluster.launch(f"n{slot}", slot=slot, flags=[f"--zone=z{slot % 3}", f"--rebuild-after={min(60, OUTAGE / 4):.0f}s"])


def layout(cluster: Nodes) -> dict[tuple[str, str], frozenset[str]]:
    nodes: dict[tuple[str, str], set[str]] = defaultdict(set)
    for row in cluster.call(0, "GET", "/_cat/shards?format=json")[1]:
        if row["node"]:
            nodes[row["index"], row["shard"]].add(row["node"])
    return {shard: frozenset(names) for shard, names in nodes.items()}


def at_rest(cluster: Nodes) -> dict[tuple[str, str], frozenset[str]]:
    """The layout, once it has stayed the same for ten seconds."""
    seen, since = layout(cluster), time.time()
    while time.time() - since < 10:
        time.sleep(1)
        now = layout(cluster)
        if now != seen or any(len(nodes) != 3 for nodes in now.values()):
            seen, since = now, time.time()
    held = Counter(node for nodes in seen.values() for node in nodes)
    say(f"{len(set(seen.values()))} sets, shards on each node: {sorted(held.values())}")
    return seen


def stage(cluster: Nodes) -> list[str]:
    for slot in range(6):
        launch(cluster, slot)
    cluster.found()
    shop = Shop(int(os.environ.get("ORDERS", "200000")), seed=1)
    shop.load(cluster, groups=8)
    dashboards = Dashboards(cluster, shop, "")
    rate = float(sys.argv[2]) if sys.argv[2:] else dashboards.capacity(24, 45) / 3
    offering = spawn(dashboards.offer, rate)
    time.sleep(15)
    marks = [time.time()]
    time.sleep(20)
    marks.append(time.time())

    for slot in range(6, 12):
        launch(cluster, slot)
    cluster.listening(*range(6, 12))
    grown = at_rest(cluster)
    marks.append(time.time())
    dashboards.nodes = list(range(12))
    time.sleep(20)
    marks.append(time.time())

    dashboards.nodes = [node for node in range(12) if node not in LOST]
    time.sleep(1)
    for slot in LOST:
        cluster.signal(slot, "KILL")
    time.sleep(OUTAGE)
    during = layout(cluster)
    say("health says:", [line for line in cluster.call(0, "GET", "/_cluster/health")[1]["problems"] if "zone" in line])
    marks.append(time.time())
    for slot in LOST:
        launch(cluster, slot)
    cluster.listening(*LOST)
    cluster.green()
    returned = at_rest(cluster)
    marks.append(time.time())
    dashboards.stop.set()
    offering.join()
    time.sleep(3)

    phases = ("six nodes", "growing", "twelve nodes", "a zone is away", "it returns")
    failed = sum(dashboards.report(name, marks[i], marks[i + 1])[1] for i, name in enumerate(phases))
    shares = set(Counter(grown.values()).values())
    findings = {
        "growth did not end in four equal sets": len(set(grown.values())) != 4 or len(shares) != 1,
        "replicas moved during the outage": any(during[shard] - nodes for shard, nodes in grown.items()),
        "the sets differ after the outage": returned != grown,
        f"{failed} joins failed": failed > 0,
        f"{dashboards.wrong} answers were wrong": dashboards.wrong > 0,
    }
    return [finding for finding, found in findings.items() if found]


def main() -> int:
    with Nodes([0, 1, 2], os.environ.get("HEAP", "400m")) as cluster:
        cluster.env["CUTLINE_JAVA_OPTS"] = f"-Dcutline.cores={max(1, len(os.sched_getaffinity(0)) // 12)}"
        findings = stage(cluster)
    print("BUG: " + "; ".join(findings) if findings else "ok")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
