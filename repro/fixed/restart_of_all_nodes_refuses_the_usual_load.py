"""P9 refuses only beyond the capacity, and a node that has just started counts as healthy.

Three nodes get a steady stream of joins, at under a third of what they can answer, beside a feed. All are killed and started, and the same
stream comes back once they are green. Cold nodes fall behind it for a while. They should answer late, and refuse none.

    late       the stream comes back 25 s later, and meanwhile each node is asked one query a second
    control    no node is restarted
"""

import collections
import itertools
import random
import sys
import time
from typing import NamedTuple

from lib import Cluster, brief, say, spawn
from lib.verdict import end

ORDERS, SUPPLIERS, SHARE_OF_CAPACITY, SECONDS = 400_000, 20_000, 0.3, 30
JOIN = "FROM orders o JOIN suppliers s ON o.supplier = s.id"
QUERIES = [
    f"SELECT s.country, count(*), sum(o.amount) {JOIN} WHERE s.rating >= $1 % 5 AND o.amount > $1 GROUP BY 1",
    f"SELECT o.status, count(DISTINCT s.country) {JOIN} WHERE s.country = $1 % 40 GROUP BY 1",
    f"SELECT s.id, max(o.amount) {JOIN} WHERE o.amount % 1000 = $1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    f"SELECT count(*) {JOIN} WHERE o.amount < $1 * s.rating AND o.status <> 3",
]


class Outcome(NamedTuple):
    sent: float
    seconds: float
    error: str


def order(number: int) -> dict[str, int]:
    return {"supplier": number * 7 % SUPPLIERS, "amount": random.randrange(100_000), "status": number % 7}


def ask(node: int, outcomes: list[Outcome]) -> None:
    sent = time.time()
    reply = c.sql(node % 3, random.choice(QUERIES), 60, params=[random.randrange(1000)], cache=False)
    outcomes.append(Outcome(sent, time.time() - sent, "" if reply[0] == 200 else brief(reply, 200)))


def feed() -> None:
    for turn in itertools.count():
        spawn(c.bulk, turn % 3, "orders", [(number, order(number)) for number in random.sample(range(ORDERS), 200)])
        time.sleep(0.2)


def capacity(seconds: int) -> float:
    outcomes: list[Outcome] = []
    ends = time.time() + seconds

    def keep_asking(node: int) -> None:
        while time.time() < ends:
            ask(node, outcomes)

    for client in [spawn(keep_asking, node) for node in range(12)]:
        client.join()
    return sum(not one.error and one.sent > ends - 10 for one in outcomes) / 10


def offer(rate: float, seconds: int) -> list[Outcome]:
    """Gives those that failed."""
    outcomes: list[Outcome] = []
    began = time.time()
    clients = []
    for number in range(int(rate * seconds)):
        time.sleep(max(0, began + number / rate - time.time()))
        clients.append(spawn(ask, number, outcomes))
    for client in clients:
        client.join()
    slowest: dict[int, float] = collections.defaultdict(float)
    for one in outcomes:
        slowest[int(one.sent - began) // 4] = max(slowest[int(one.sent - began) // 4], one.seconds)
    failed = sorted(one for one in outcomes if one.error)
    seconds_of_failures = sorted({int(one.sent - began) for one in failed})
    say(f"{len(failed)} of {len(outcomes)} failed at {rate:.0f} a second, in seconds {seconds_of_failures}")
    say("the slowest of each 4 s took", *(f"{took:.1f}" for _, took in sorted(slowest.items())))
    return failed


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    c.create("orders", 24, {"supplier": "long", "amount": "long", "status": "long"})
    c.create("suppliers", 4, {"id": "long", "country": "long", "rating": "long"})
    c.green()
    c.load("suppliers", SUPPLIERS, lambda number: {"id": number, "country": number % 40, "rating": number % 6})
    c.load("orders", ORDERS, order)
    spawn(feed)
    rate = SHARE_OF_CAPACITY * capacity(60)
    # For long enough that the nodes have forgotten the higher rate, and have saved this one.
    if offer(rate, 90):
        end("could not stage: the warm cluster does not bear that rate", 2)
    if "control" not in sys.argv:
        for node in range(3):
            c.stop(node)
        c.cmd("start")
        for node in range(3):
            c.green(node)
        say("all nodes were killed, and are green again")
    if "late" in sys.argv:
        offer(3, 25)
    failed = offer(rate, SECONDS)

if failed:
    end(f"BUG: after a restart of all nodes, {len(failed)} queries of the usual load failed: {failed[0].error}", 1)
end("ok", 0)
