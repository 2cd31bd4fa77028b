"""steady_p99.py STORY...

Dashboards run at a third of what the cluster can answer, beside 1,000 writes a second, while each STORY happens:

    analysts   64 clients of another team each repeat heavy queries
    crowd      24 such clients, each a team of its own
    reload     six clients write all orders again, flat out
    hot-shard  64 clients write to one shard, flat out
    kill       a node is killed, at 70% of that capacity. It must come last
    pause      a node is paused for 30 s, at 70% too

No panel that was sent to a sound node may fail or be wrong, and the p99 may at most double. It also prints how much of
the idle CPU the others got. NODES (3), ORDERS (300000), HEAP (1g) and SECONDS (30) size it. The nodes divide the cores.
TEAMS=no names no team, for builds that have none.
"""

import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from lib import Cluster, say, spawn
from lib.dashboards import Dashboards, Link, Shop

NODES, SECONDS = int(os.environ.get("NODES", "3")), float(os.environ.get("SECONDS", "30"))
CORES = len(os.sched_getaffinity(0))
NAMED = os.environ.get("TEAMS") != "no"
HEAVY = [
    "SELECT count(DISTINCT note) FROM orders WHERE month < 12",
    "SELECT count(*) FROM orders WHERE note ~ '1.*2.*3' AND upper(domain) LIKE '%7%'",
    "SELECT month, percentile_cont(0.9) WITHIN GROUP (ORDER BY amount) FROM orders GROUP BY 1",
]

# A client's one request, by its link and its number. It gives how much it got done.
Request = Callable[[Link, int], int]


class Stage:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.shop = Shop(int(os.environ.get("ORDERS", "300000")), seed=2)
        self.shop.load(cluster, groups=NODES)
        self.dashboards = Dashboards(cluster, self.shop, "dashboards" * NAMED)
        self.findings: list[str] = []
        self.feed_times: list[tuple[float, float]] = []
        spawn(self.feed)
        self.capacity = self.dashboards.capacity(8 * CORES, 40)
        say(f"capacity {self.capacity:.0f} panels a second")

    def feed(self) -> None:
        link = Link(self.cluster.nodes[0]["http"])
        while True:
            began = time.time()
            link.post("/orders/_bulk", self.shop.bulk(random.sample(range(len(self.shop.orders)), 200)))
            self.feed_times.append((began, time.time() - began))
            time.sleep(max(0.0, began + 0.2 - time.time()))

    def cpu_seconds(self) -> float:
        ticks = 0
        for node in filter(self.cluster.alive, range(NODES)):
            with open(f"/proc/{self.cluster.nodes[node]['pid']}/stat") as stat:
                ticks += sum(map(int, stat.read().split()[13:15]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def phase(self, name: str, during: Callable[[], None], victims: tuple[int, ...] = ()) -> tuple[float, int, float]:
        """Gives the p99, the failures, and the cores that the nodes used."""
        began, used = time.time(), self.cpu_seconds()
        during()
        ended = time.time()
        cores = (self.cpu_seconds() - used) / (ended - began)
        time.sleep(3)
        feed = sorted(took for sent, took in self.feed_times if began <= sent < ended)
        name += f", on {cores:.1f} cores, the feed's bulks {feed[len(feed) // 2]:.2f} to {feed[-1]:.2f} s"
        return *self.dashboards.report(name, began, began + SECONDS, victims), cores

    def tell(self, story: str, part: float, during: Callable[[], None], victims: tuple[int, ...] = ()) -> None:
        self.dashboards.stop.clear()
        offering = spawn(self.dashboards.offer, part * self.capacity)
        time.sleep(10)
        quiet, _, usual = self.phase("quiet", partial(time.sleep, SECONDS))
        p99, failed, cores = self.phase(story, during, victims)
        self.dashboards.stop.set()
        offering.join()
        idle = "" if victims else f", and it got {(cores - usual) / (CORES - usual):.0%} of the idle cores"
        say(f"{story}: p99 is {p99 / quiet:.1f} times the quiet one{idle}")
        if failed or p99 > 2 * quiet:
            self.findings.append(f"{story}: {failed} panels failed, and p99 is {p99 / quiet:.1f} times the quiet one")

    def flat_out(self, clients: int, request: Request) -> None:
        """In a process of their own, so that they delay none of the dashboards' threads."""

        def run() -> None:
            done, end = list[int](), time.time() + SECONDS

            def client(number: int) -> None:
                link = Link(self.cluster.nodes[number % NODES]["http"])
                while time.time() < end:
                    done.append(request(link, number))
                    time.sleep(0 if done[-1] else 0.2)

            for thread in [spawn(client, number) for number in range(clients)]:
                thread.join()
            say(f"  {clients} clients got {sum(done) / SECONDS:.1f} done a second, and {done.count(0)} refusals")

        process = multiprocessing.get_context("fork").Process(target=run)
        process.start()
        process.join()

    def analysts(self, clients: int, team: Callable[[int], str]) -> None:
        self.flat_out(clients, lambda link, number: link.sql(random.choice(HEAVY), team(number) * NAMED, [])[0] == 200)

    def writers(self, clients: int, bulks: list[bytes], size: int) -> None:
        def write(link: Link, _: int) -> int:
            status, reply = link.post("/orders/_bulk", random.choice(bulks))
            return size * (status == 200 and b'"errors":false' in reply[:100])

        self.flat_out(clients, write)

    def fault(self, signal: str) -> None:
        self.cluster.signal(NODES - 1, signal)
        self.dashboards.nodes = list(range(NODES - 1))
        time.sleep(SECONDS)
        if signal == "STOP":
            self.cluster.signal(NODES - 1, "CONT")

    def play(self, story: str) -> None:
        shop, third = self.shop, 1 / 3
        if story == "analysts":
            self.tell(story, third, partial(self.analysts, 64, lambda _: "analysts"))
        elif story == "crowd":
            self.tell(story, third, partial(self.analysts, 24, lambda number: f"analyst {number}"))
        elif story == "reload":
            bulks = [shop.bulk(list(range(at, at + 2000))) for at in range(0, len(shop.orders) - 1999, 2000)]
            self.tell(story, third, partial(self.writers, 6, bulks, 2000))
        elif story == "hot-shard":
            rows: Any = self.cluster.sql(0, "SELECT _id::bigint FROM orders WHERE _shard = 1")[1]["rows"]
            bulks = [shop.bulk([row[0] for row in random.sample(rows, 500)]) for _ in range(200)]
            self.tell(story, third, partial(self.writers, 64, bulks, 500))
        else:
            self.tell(story, 0.7, partial(self.fault, {"kill": "KILL", "pause": "STOP"}[story]), (NODES - 1,))
            if story == "pause":
                self.cluster.green()
                self.dashboards.nodes = list(range(NODES))


def main() -> int:
    with Cluster(NODES, os.environ.get("HEAP", "1g"), f"-Dcutline.cores={max(1, CORES // NODES)}") as cluster:
        stage = Stage(cluster)
        for story in sys.argv[1:]:
            stage.play(story)
    findings = stage.findings + [f"{stage.dashboards.wrong} answers were wrong"] * (stage.dashboards.wrong > 0)
    print("BUG: " + "; ".join(findings) if findings else "ok")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main())
