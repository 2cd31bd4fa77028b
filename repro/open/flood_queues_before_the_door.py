"""Promise 9: a flood of joins whose plans are not cached waits for the planners, in front of the door and without any limit of time.

Three nodes get joins with a list of 2,000 keys, over HTTP, at three times the rate that they can answer. Beside them another team
looks up single orders, with a statement whose text is new each time. Every request must be answered or refused within 4 s at p99,
and the other team's median must stay under 1 s, as `bin/cutline check` has it.

It needs four cores to itself.

    control    the same flood comes as simple queries to the SQL port, which are admitted before they are planned
"""

import asyncio
import collections
import json
import os
import random
import struct
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say
from lib.dashboards import JOIN, Shop

CONTROL, SECONDS, MOST_OPEN = "control" in sys.argv, 25, 3000
LISTS = [
    f"SELECT s.category, sum(o.amount) {JOIN} WHERE s.domain IN ("
    + ",".join(f"'s{random.randrange(5000)}.example'" for _ in range(2000))
    + ") GROUP BY 1"
    for _ in range(100)
]


async def over_http(link: Any, query: str, team: str) -> Any:
    body = json.dumps({"query": query, "application_name": team}).encode()
    link[1].write(
        b"POST /_sql HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        % len(body)
        + body
    )
    head = (await link[0].readuntil(b"\r\n\r\n")).lower()
    if b"chunked" in head:
        await link[0].readuntil(b"\r\n0\r\n\r\n")
    else:
        await link[0].readexactly(int(head.split(b"content-length:")[1].split()[0]))
    return int(head[9:12])


async def over_sql(link: Any, query: str, team: str) -> int:
    link[1].write(b"Q" + struct.pack("!I", len(query) + 5) + query.encode() + b"\0")
    text = await link[0].readuntil(b"Z\0\0\0\5I")
    return 200 if b"SERROR" not in text else 429 if b"\0C53" in text else 500


class Clients:
    def __init__(self, cluster: Cluster, port: str, team: str, query: Callable[[], str]) -> None:
        self.addresses, self.port, self.team, self.query = (
            [n[port].split(":") for n in cluster.nodes],
            port,
            team,
            query,
        )
        self.idle: dict[int, list[Any]] = collections.defaultdict(list)
        self.outcomes: list[Any] = []
        self.open: set[Any] = set()

    async def connect(self, node: int) -> Any:
        link = await asyncio.open_connection(self.addresses[node][0], int(self.addresses[node][1]))
        if self.port == "sql":
            body = (
                struct.pack("!I", 196608)
                + b"user\0cutline\0database\0cutline\0application_name\0"
                + self.team.encode()
                + b"\0\0"
            )
            link[1].write(struct.pack("!I", len(body) + 4) + body)
            await link[0].readuntil(b"Z\0\0\0\5I")
        return link

    async def ask(self) -> None:
        node, sent = random.randrange(3), time.time()
        try:
            link = self.idle[node].pop() if self.idle[node] else await self.connect(node)
            status = await (over_sql if self.port == "sql" else over_http)(link, self.query(), self.team)
            self.idle[node].append(link)
        except (OSError, EOFError):
            status = 0
        self.outcomes.append((sent, time.time(), status))

    async def capacity(self, seconds: float) -> float:
        end = time.time() + seconds

        async def loop() -> None:
            while time.time() < end:
                await self.ask()

        await asyncio.gather(*(loop() for _ in range(12)))
        rate = sum(status == 200 and done > end - 8 for _, done, status in self.outcomes) / 8
        self.outcomes.clear()
        return rate

    async def offer(self, rate: float) -> None:
        due = time.time()
        end = due + SECONDS
        while (due := due + random.expovariate(rate)) < end:
            await asyncio.sleep(max(0, due - time.time()))
            if len(self.open) < MOST_OPEN:
                task = asyncio.create_task(self.ask())
                self.open.add(task)
                task.add_done_callback(self.open.discard)
        if self.open:
            await asyncio.wait(self.open, timeout=90)

    def took(self, part: float) -> float:
        times = sorted(done - sent for sent, done, _ in self.outcomes)
        return times[int(len(times) * part)]


async def story(c: Cluster) -> int:
    flood = Clients(c, "sql" if CONTROL else "http", "reports", lambda: random.choice(LISTS))
    light = Clients(
        c, "http", "support", lambda: f"SELECT amount AS a{random.randrange(10**9)} FROM orders WHERE _id = '5'"
    )
    capacity = await flood.capacity(35)
    say(f"capacity {capacity:.0f} joins a second")
    if capacity < 5:
        print("could not stage: hardly any join was answered")
        return 2
    began = time.time()
    await asyncio.gather(flood.offer(3 * capacity), light.offer(4))
    served = sum(status == 200 and began + 5 < done < began + SECONDS for _, done, status in flood.outcomes) / (
        SECONDS - 5
    )
    text = (
        f"the flood was served at {served:.0f} a second of {capacity:.0f}, with a p99 of {flood.took(0.99):.1f} s to an answer or a refusal, "
        f"and its last reply came {max(o[1] for o in flood.outcomes) - began - SECONDS:.1f} s after its end; the other team's look-ups took {light.took(0.5):.2f} s at the median"
    )
    say(
        text,
        dict(collections.Counter(o[2] for o in flood.outcomes)),
        dict(collections.Counter(o[2] for o in light.outcomes)),
    )
    if flood.took(0.99) > 4 or light.took(0.5) > 1:
        print("BUG:", text)
        return 1
    print("ok")
    return 0


with Cluster(3, "1g", f"-Dcutline.cores={max(1, len(os.sched_getaffinity(0)) // 3)}") as c:
    Shop(100_000, seed=2).load(c, groups=3)
    status = asyncio.run(story(c))
sys.exit(status)
