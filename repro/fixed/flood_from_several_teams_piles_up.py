"""Promise 9: a flood of one ordinary join, which takes some 10 ms, piles up behind the door if it comes from a dozen teams.

Three warm nodes get that join at three times the rate that they can answer, for 30 s, under 14 values of `application_name`. In a secured
cluster those would be 14 users. The p99 of the time to an answer or a refusal must be under 4 s, and that of the answers alone under 8 s.

It needs four cores to itself.

    control    the same flood comes from one team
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

TEAMS, SECONDS, MOST_OPEN = 1 if "control" in sys.argv else 14, 30, 5000


def request() -> tuple[bytes, bytes]:
    query = f"SELECT s.category, count(DISTINCT o.note) {JOIN} WHERE s.country = 'c{random.randrange(20)}' GROUP BY 1"
    return b"/_sql", json.dumps({"query": query, "application_name": f"user{random.randrange(TEAMS)}"}).encode()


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
    say(f"capacity {capacity:.0f} joins a second")
    if capacity < 5:
        print("could not stage: hardly any join was answered")
        return 2
    began = time.time()
    await flood.offer(3 * capacity, SECONDS)
    served = sum(status == 200 and began + 5 < done < began + SECONDS for _, done, status in flood.outcomes) / (
        SECONDS - 5
    )
    answers = sorted(done - sent for sent, done, status in flood.outcomes if status == 200)
    p99 = answers[len(answers) * 99 // 100]
    text = (
        f"the flood was served at {served:.0f} a second of {capacity:.0f}; the answers' p99 was {p99:.1f} s, or {flood.p99():.1f} s with the refusals, "
        f"and the last came {max(o[1] for o in flood.outcomes) - began - SECONDS:.0f} s after its end"
    )
    say(text, flood.statuses())
    broken = p99 > 8 or flood.p99() > 4
    print("BUG: " + text if broken else "ok")
    return int(broken)


CORES = sorted(os.sched_getaffinity(0))
if len(CORES) < 4:
    print("could not stage: it needs four cores")
    sys.exit(2)
os.sched_setaffinity(0, CORES[:3])
with Cluster(3, "1g", "-Dcutline.cores=1") as c:
    os.sched_setaffinity(0, CORES[3:])
    Shop(300_000, seed=2).load(c, groups=3)
    status = asyncio.run(story(c))
sys.exit(status)
