"""Promise 9: a flood of writes on nodes that still have thousands of methods in the compiler's queue, and interpret those meanwhile.

Three new nodes get 250 bulks a second for each core, as soon as their indices are made, beside 20 light queries a second. Each bulk
begins with one document of another index, as in the mixed flood of promise_check.py. The clients have the last core to themselves.
The p99 of the time to an answer or a refusal must be under 4 s, as `bin/cutline check` has it.

    control    the nodes are first left idle until their compilers have finished
CUTLINE_JAVA_OPTS=-XX:-SkipTier2IfPossible or -XX:-AOTCompileEagerly tries the cause. It needs a trained build, and four cores.
"""

import asyncio
import collections
import itertools
import os
import random
import sys
import time
from typing import Any

from lib import Cluster, say

CORES, SECONDS, MOST_OPEN = sorted(os.sched_getaffinity(0)), 30, 4000
if len(CORES) < 4:
    print("could not stage: it needs four cores")
    sys.exit(2)
NODE_CORES = CORES[:-1][:4]
BODIES = [
    "".join(
        f'{{"index":{{"_id":"r-{b}-{i}"}}}}\n{{"marker":false,"note":"steel pipes for r-{b}-{i}"}}\n'
        for i in range(500)
    ).encode()
    for b in range(100)
]
ids = itertools.count()


class Clients:
    def __init__(self, cluster: Cluster, path: bytes, body: Any) -> None:
        self.addresses, self.path, self.body = [n["http"].split(":") for n in cluster.nodes], path, body
        self.idle: dict[int, list[Any]] = collections.defaultdict(list)
        self.outcomes: list[Any] = []
        self.open: set[Any] = set()

    async def ask(self) -> None:
        node, sent, body = random.randrange(3), time.time(), self.body()
        try:
            r, w = link = (
                self.idle[node].pop()
                if self.idle[node]
                else await asyncio.open_connection(self.addresses[node][0], int(self.addresses[node][1]), limit=1 << 22)
            )
            w.write(
                b"POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
                % (self.path, len(body))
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
            served = head[9:12] == b"200" and b'"errors":true' not in text[:80]
        except (OSError, EOFError):
            served = False
        self.outcomes.append((time.time() - sent, served))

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
            await asyncio.wait(self.open, timeout=60)

    def p99(self) -> float:
        return sorted(took for took, _ in self.outcomes)[len(self.outcomes) * 99 // 100]


def used(c: Cluster) -> Any:
    return (
        sum(int(t) for n in c.nodes for t in open(f"/proc/{n['pid']}/stat").read().rpartition(")")[2].split()[11:13])
        / 100
    )


async def story(c: Cluster) -> Any:
    bulks = Clients(
        c,
        b"/flood/_bulk",
        lambda: b'{"index":{"_index":"side","_id":"%d"}}\n{"k":1}\n' % next(ids) + random.choice(BODIES),
    )
    queries = Clients(c, b"/_sql", lambda: b'{"query": "SELECT k % 7, count(*) FROM small GROUP BY 1"}')
    await asyncio.gather(bulks.offer(250 * len(NODE_CORES)), queries.offer(20))
    served = sum(ok for _, ok in bulks.outcomes)
    text = f"{served / SECONDS:.0f} bulks a second were saved, with a p99 of {bulks.p99():.1f} s to an answer or a refusal; the light queries' p99 was {queries.p99():.1f} s"
    say(text)
    if served == len(bulks.outcomes):
        print("could not stage: this was no flood")
        return 2
    print("BUG: " + text if bulks.p99() > 4 else "ok")
    return int(bulks.p99() > 4)


os.sched_setaffinity(0, NODE_CORES)
with Cluster(3, "1g") as c:
    os.sched_setaffinity(0, CORES[-1:])
    c.create("flood", 12, {"marker": "boolean", "note": "text"})
    c.create("side", 1, {"k": "long"})
    c.create("small", 3, {"k": "long"})
    c.load("small", 50000, lambda i: {"k": i})
    for _ in range(45 * ("control" in sys.argv)):
        before = used(c)
        time.sleep(2)
        if used(c) - before < 1:
            break
    say("the flood begins")
    status = asyncio.run(story(c))
sys.exit(status)
