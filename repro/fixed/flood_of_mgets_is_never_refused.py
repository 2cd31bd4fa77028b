"""Promise 9: a flood of `_mget` is never refused, holds up writes, and outlasts its load.

Three nodes get `_mget`s of 200 ids at three times the rate that they can answer, for 20 s. Beside them go five single writes a
second to new documents of that index, and five to one document that the flood does not read. It is a bug if over 1% of either fail, if
their p99 is over 4 s, or if the flood's own requests wait over 10 s at p99 for an answer or a refusal.

    control    they come at half of that rate
"""

import asyncio
import collections
import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, say

CONTROL, SECONDS, MOST_OPEN, DOCUMENTS = "control" in sys.argv, 20, 5000, 100_000
IDS = [[str(random.randrange(DOCUMENTS)) for _ in range(200)] for _ in range(200)]
READS = [json.dumps({"ids": ids}).encode() for ids in IDS]
numbers = itertools.count()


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

        await asyncio.gather(*(loop() for _ in range(12)))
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
    flood = Clients(c, lambda: (b"/orders/_mget", random.choice(READS)))
    writes = Clients(c, lambda: (b"/orders/_doc/new-%d" % next(numbers), b'{"amount":1}'))
    rewrites = Clients(c, lambda: (b"/orders/_doc/status", b'{"amount":%d}' % next(numbers)))
    capacity = await flood.capacity(25)
    say(f"capacity {capacity:.0f} requests a second")
    if capacity < 5:
        print("could not stage: hardly any read was answered")
        return 2
    began = time.time()
    await asyncio.gather(
        flood.offer((0.5 if CONTROL else 3) * capacity, SECONDS),
        writes.offer(5, SECONDS + 10),
        rewrites.offer(5, SECONDS + 10),
    )
    served = sum(status == 200 and began + 5 < done < began + SECONDS for _, done, status in flood.outcomes) / (
        SECONDS - 5
    )

    def failed(some: Any) -> Any:
        return sum(status not in (200, 201) for *_, status in some.outcomes)

    def told(some: Any, name: str) -> str:
        return f"{failed(some)} of {len(some.outcomes)} {name} failed, with a p99 of {some.p99():.1f} s; "

    text = (
        told(writes, "new documents")
        + told(rewrites, "writes to one document")
        + f"the flood was served at {served:.0f} a second of {capacity:.0f}, "
        f"with a p99 of {flood.p99():.1f} s, and its last reply came {max(o[1] for o in flood.outcomes) - began - SECONDS:.0f} s after its end"
    )
    say(text, "; reads", flood.statuses(), "writes", writes.statuses(), rewrites.statuses())
    broken = (
        any(failed(some) > len(some.outcomes) / 100 or some.p99() > 4 for some in (writes, rewrites))
        or flood.p99() > 10
    )
    print("BUG: " + text if broken else "ok")
    return int(broken)


with Cluster(3, "1g") as c:
    c.create("orders", 12, {"domain": "keyword", "amount": "long"})
    c.load("orders", DOCUMENTS, lambda i: {"domain": f"s{i % 5000}.example", "amount": i})
    status = asyncio.run(story(c))
sys.exit(status)
