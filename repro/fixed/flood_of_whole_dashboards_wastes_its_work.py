"""Promise 9: in a flood, a request of several queries is refused after most of them have run, so that few requests are answered whole.

Three warm nodes get dashboards of twelve joins, each as one `POST /_sql` with `queries`, at three times the rate that they can answer.
At least 70% of that capacity must be served.

    control    the same joins come one in each request, and are counted singly
"""

import asyncio
import collections
import json
import os
import random
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say
from lib.dashboards import JOIN, Shop

CONTROL, SECONDS, MOST_OPEN = "control" in sys.argv, 30, 5000


def panel() -> dict[str, str]:
    return {
        "query": f"SELECT s.category, count(DISTINCT o.note) {JOIN} WHERE s.country = 'c{random.randrange(20)}' GROUP BY 1"
    }


def request() -> tuple[bytes, bytes]:
    return b"/_sql", json.dumps(panel() if CONTROL else {"queries": [panel() for _ in range(12)]}).encode()


class Clients:
    def __init__(self, cluster: Cluster, request: Callable[[], tuple[bytes, bytes]]) -> None:
        self.addresses, self.request = [n["http"].split(":") for n in cluster.nodes], request
        self.idle: dict[int, list[Any]] = collections.defaultdict(list)
        self.outcomes: list[Any] = []
        self.open: set[Any] = set()

    async def ask(self) -> None:
        node, sent, (path, body) = random.randrange(3), time.time(), self.request()
        try:
            r, w = link = (
                self.idle[node].pop()
                if self.idle[node]
                else await asyncio.open_connection(self.addresses[node][0], int(self.addresses[node][1]), limit=1 << 22)
            )
            w.write(
                b"POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                % (path, len(body))
                + body
            )
            head = (await r.readuntil(b"\r\n\r\n")).lower()
            text = await (
                r.readuntil(b"\r\n0\r\n\r\n")
                if b"chunked" in head
                else r.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            )
            if b"connection: close" not in head:
                self.idle[node].append(link)
            status: int | str = int(head[9:12])
            status = "in part" if status == 200 and b'"error"' in text else status
        except (OSError, EOFError):
            status = 0
        self.outcomes.append((sent, time.time(), status))

    async def capacity(self, seconds: float) -> float:
        end = time.time() + seconds

        async def loop() -> None:
            while time.time() < end:
                await self.ask()

        await asyncio.gather(*(loop() for _ in range(16)))
        rate = sum(status == 200 and done > end - 6 for _, done, status in self.outcomes) / 6
        self.outcomes.clear()
        return rate

    async def offer(self, rate: float, seconds: float) -> None:
        due = time.time()
        end = due + seconds
        while (due := due + random.expovariate(rate)) < end:
            await asyncio.sleep(max(0, due - time.time()))
            if len(self.open) < MOST_OPEN:
                task = asyncio.create_task(self.ask())
                self.open.add(task)
                task.add_done_callback(self.open.discard)
        if self.open:
            await asyncio.wait(self.open, timeout=120)

    def p99(self) -> float:
        return sorted(done - sent for sent, done, _ in self.outcomes)[len(self.outcomes) * 99 // 100]

    def statuses(self) -> Any:
        return dict(collections.Counter(status for *_, status in self.outcomes))


async def story(c: Cluster) -> Any:
    flood = Clients(c, request)
    capacity = await flood.capacity(50)
    say(f"capacity {capacity:.0f} requests a second")
    if capacity < 2:
        print("could not stage: hardly any request was answered")
        return 2
    began = time.time()
    await flood.offer(3 * capacity, SECONDS)
    served = sum(status == 200 and began + 10 < done < began + SECONDS for _, done, status in flood.outcomes) / (
        SECONDS - 10
    )
    text = f"the flood was served at {served:.1f} a second of {capacity:.1f}, or {served / capacity:.0%}, with a p99 of {flood.p99():.1f} s"
    say(text, flood.statuses())
    broken = served < 0.7 * capacity
    print("BUG: " + text if broken else "ok")
    return int(broken)


CORES = sorted(os.sched_getaffinity(0))
if len(CORES) < 4:
    print("could not stage: it needs four cores")
    sys.exit(2)
os.sched_setaffinity(0, CORES[:3])
with Cluster(3, "1g") as c:
    os.sched_setaffinity(0, CORES[3:])
    Shop(300_000, seed=2).load(c, groups=3)
    status = asyncio.run(story(c))
sys.exit(status)
