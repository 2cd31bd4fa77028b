"""lost_zone_gets_joins_refused.py [SHARE]

Six nodes stand in three zones, and each zone has cores of its own. They get SHARE (0.5) of the joins that they can
answer, beside 800 writes a second. One zone is killed, its clients move to the others, and it returns. No join to a
living node may fail. Two zones have two thirds of the cores, so a share above that must be refused in the end.
"""

import os
import sys
import threading
import time
from typing import Any

from lib import brief, say, spawn
from lib.by_hand import Nodes

JOINS = [
    f"SELECT {what} FROM big x JOIN big y ON x.k = y.k AND x.i < y.i WHERE x.k < {keys}"
    for what, keys in (("count(*)", 20), ("max(x.i)", 4), ("min(x.i)", 8))
]
CORES = sorted(os.sched_getaffinity(0))
PER_ZONE = min(4, (len(CORES) - 1) // 3)
LOST = (4, 5)


class Clients:
    def __init__(self, cluster: Nodes) -> None:
        self.cluster = cluster
        self.living = 6
        self.outcomes: list[tuple[float, float, Any]] = []
        self.stop = threading.Event()

    def ask(self, number: int) -> None:
        node, sent = number % self.living, time.time()
        reply = self.cluster.sql(node, JOINS[number // self.living % 3], 20)
        if node < self.living:
            self.outcomes.append((sent, time.time() - sent, reply))

    def write(self) -> None:
        at = 0
        while not self.stop.wait(0.25):
            spawn(self.cluster.bulk, at // 200 % 4, "log", [(i, {"i": i}) for i in range(at, at + 200)])
            at += 200

    def capacity(self) -> float:
        end = time.time() + 70

        def loop(number: int) -> None:
            while time.time() < end:
                self.ask(number)
                number += 6

        for thread in [spawn(loop, number) for number in range(6 + 6 * PER_ZONE)]:
            thread.join()
        return sum(sent >= end - 10 and reply[0] == 200 for sent, _, reply in self.outcomes) / 10

    def offer(self, rate: float) -> None:
        began, asked = time.time(), list[threading.Thread]()
        while not self.stop.wait(max(0, began + len(asked) / rate - time.time())):
            asked.append(spawn(self.ask, len(asked)))
        for thread in asked:
            thread.join()

    def failures(self, name: str, start: float, end: float) -> list[Any]:
        some = [(took, reply) for sent, took, reply in self.outcomes if start <= sent < end]
        failed = [reply for _, reply in some if reply[0] != 200]
        say(f"{name}: {len(failed)} of {len(some)} failed, the slowest took {max(took for took, _ in some):.1f} s")
        return failed


def launch(cluster: Nodes, slot: int) -> None:
    zone = slot // 2
    os.sched_setaffinity(0, CORES[zone * PER_ZONE : (zone + 1) * PER_ZONE])
    cluster.launch(f"n{slot}", slot=slot, flags=[f"--zone=z{zone}"])
    os.sched_setaffinity(0, CORES[3 * PER_ZONE :])


def stage(cluster: Nodes, share: float) -> int:
    for slot in range(6):
        launch(cluster, slot)
    cluster.found()
    cluster.create("big", 12, {"i": "long", "k": "long"})
    cluster.create("log", 12, {"i": "long"})
    cluster.green()
    cluster.load("big", 60000, lambda i: {"i": i, "k": i % 150})
    clients = Clients(cluster)
    spawn(clients.write)
    capacity = clients.capacity()
    say(f"three zones answer {capacity:.1f}/s")
    began, offering = time.time(), spawn(clients.offer, share * capacity)
    time.sleep(20)
    lost, clients.living = time.time(), 4
    for slot in LOST:
        cluster.signal(slot, "KILL")
    time.sleep(30)
    returned = time.time()
    for slot in LOST:
        launch(cluster, slot)
    cluster.listening(*LOST)
    cluster.green()
    clients.living = 6
    time.sleep(20)
    clients.stop.set()
    offering.join()
    if clients.failures("healthy", began, lost - 2):
        print("could not stage: three zones do not bear that rate")
        return 2
    failed = clients.failures("away", lost - 2, returned) + clients.failures("returning", returned, time.time())
    print(f"BUG: {len(failed)} joins to living nodes failed: {brief(failed[0], 160)}" if failed else "ok")
    return 1 if failed else 0


def main() -> int:
    if PER_ZONE < 1:
        print("could not stage: it needs four cores")
        return 2
    with Nodes([0, 2, 4], "768m") as cluster:
        return stage(cluster, float(sys.argv[1]) if sys.argv[1:] else 0.5)


if __name__ == "__main__":
    sys.exit(main())
