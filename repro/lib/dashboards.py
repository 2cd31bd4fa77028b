"""Orders and suppliers that never change their values, and dashboards whose every answer is checked."""

import http.client
import itertools
import json
import queue
import random
import threading
import time
from collections import Counter
from dataclasses import dataclass
from typing import Any

from lib import Cluster, say, spawn

COUNTRIES = 20
JOIN = "FROM orders o JOIN suppliers s ON o.domain = s.domain"
PANELS = [
    f"SELECT s.category, sum(o.amount) {JOIN} WHERE s.country = $1 GROUP BY 1",
    f"SELECT o.month, sum(o.amount) {JOIN} WHERE s.country = $1 GROUP BY 1",
    f"SELECT s.domain, sum(o.amount) {JOIN} WHERE s.country = $1 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
]


class Link:
    """One connection that is kept open. Status 0 is no answer."""

    def __init__(self, address: str) -> None:
        self.connection = http.client.HTTPConnection(address, timeout=60)

    def post(self, path: str, body: bytes) -> tuple[int, bytes]:
        try:
            self.connection.request("POST", path, body, {"Content-Type": "application/json"})
            reply = self.connection.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, repr(error).encode()

    def sql(self, query: str, team: str, params: list[Any]) -> tuple[int, bytes]:
        # Builds without teams refuse a field that they do not know.
        named = {"application_name": team} if team else {}
        return self.post("/_sql", json.dumps({"query": query, "params": params, **named}).encode())


class Shop:
    """A few suppliers get most of the orders."""

    def __init__(self, orders: int, seed: int) -> None:
        rng = random.Random(seed)
        self.suppliers = [
            {"domain": f"s{i}.example", "country": f"c{rng.randrange(COUNTRIES)}", "category": f"k{rng.randrange(12)}"}
            for i in range(orders // 20)
        ]
        weights = list(itertools.accumulate(1 / (rank + 1) ** 0.8 for rank in range(len(self.suppliers))))
        self.orders: list[dict[str, Any]] = []
        self.sums: list[dict[str, Counter[Any]]] = [{f"c{c}": Counter() for c in range(COUNTRIES)} for _ in PANELS]
        for supplier in rng.choices(self.suppliers, cum_weights=weights, k=orders):
            month, amount = rng.randrange(36), rng.randrange(1, 100_000)
            self.orders.append(
                {"domain": supplier["domain"], "month": month, "amount": amount, "note": f"n{rng.getrandbits(40)}"}
            )
            for sums, key in zip(self.sums, (supplier["category"], month, supplier["domain"]), strict=True):
                sums[supplier["country"]][key] += amount
        for country, sums_of in self.sums[2].items():
            self.sums[2][country] = Counter(dict(sorted(sums_of.items(), key=lambda row: (-row[1], row[0]))[:10]))

    def load(self, cluster: Cluster, groups: int) -> None:
        for name, shards, rows in (("orders", 4 * groups, self.orders), ("suppliers", groups, self.suppliers)):
            fields = {k: {"type": "keyword" if isinstance(v, str) else "long"} for k, v in rows[0].items()}
            settings = {"number_of_shards": shards, "number_of_groups": groups}
            reply = cluster.call(0, "PUT", f"/{name}", {"settings": settings, "mappings": {"properties": fields}})
            assert reply[0] == 200, reply
            cluster.load(name, len(rows), rows.__getitem__)

    def bulk(self, ids: list[int]) -> bytes:
        """Writes these orders again as they are."""
        return "".join(f'{{"index":{{"_id":"{i}"}}}}\n{json.dumps(self.orders[i])}\n' for i in ids).encode()

    def is_right(self, panel: int, country: str, reply: bytes) -> bool:
        rows = json.loads(reply)["rows"]
        expected = self.sums[panel][country]
        return len(rows) == len(expected) and {key: int(total) for key, total in rows} == expected


@dataclass
class Outcome:
    due: float
    took: float
    node: int
    failure: bytes


class Dashboards:
    """Panels are timed from when they were due, however late a connection was free."""

    def __init__(self, cluster: Cluster, shop: Shop, team: str) -> None:
        self.cluster, self.shop, self.team = cluster, shop, team
        self.nodes = list(range(len(cluster.nodes)))
        self.outcomes: list[Outcome] = []
        self.wrong = 0
        self.stop = threading.Event()

    def ask(self, links: dict[int, Link], due: float) -> None:
        node, panel, country = random.choice(self.nodes), random.randrange(3), f"c{random.randrange(COUNTRIES)}"
        if node not in links:
            links[node] = Link(self.cluster.nodes[node]["http"])
        status, reply = links[node].sql(PANELS[panel], self.team, [country])
        self.outcomes.append(Outcome(due, time.time() - due, node, b"" if status == 200 else reply))
        self.wrong += status == 200 and not self.shop.is_right(panel, country, reply)

    def capacity(self, clients: int, seconds: float) -> float:
        """Answers a second in the last third of that time."""
        end = time.time() + seconds

        def loop() -> None:
            links: dict[int, Link] = {}
            while time.time() < end:
                self.ask(links, time.time())

        for thread in [spawn(loop) for _ in range(clients)]:
            thread.join()
        return sum(one.due > end - seconds / 3 and not one.failure for one in self.outcomes) / (seconds / 3)

    def offer(self, rate: float) -> None:
        """As a Poisson process, until it is stopped."""
        dues: queue.SimpleQueue[float] = queue.SimpleQueue()

        def serve() -> None:
            links: dict[int, Link] = {}
            while True:
                self.ask(links, dues.get())

        for _ in range(64):
            spawn(serve)
        due = time.time()
        while not self.stop.wait(max(0.0, due - time.time())):
            dues.put(due)
            due += random.expovariate(rate)

    def report(self, name: str, start: float, end: float, victims: tuple[int, ...] = ()) -> tuple[float, int]:
        """Prints and returns the p99 in ms, and the failures, of those that were due then."""
        some = [one for one in self.outcomes if start <= one.due < end and one.node not in victims]
        times, failures = sorted(one.took * 1000 for one in some), [one.failure for one in some if one.failure]
        p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
        say(f"{name}: {len(some)} panels, p50 {p50:.0f} p99 {p99:.0f} max {times[-1]:.0f} ms, {len(failures)} failed")
        if failures:
            say("  such as", failures[0][:200].decode())
        return p99, len(failures)
