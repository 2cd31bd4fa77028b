"""The clients of `promise_check.py --beside races`: a tight chain of writes, a look at every cut, clients that give a
write up and then write the same document, and documents that every node writes at once."""

import random
import time
from collections.abc import Callable
from typing import Any

from lib.promise_lab import Http, now, spawn

HOT_DOCUMENTS = 3


class Races:
    def __init__(self, clients: Any) -> None:
        self.clients, self.lab = clients, clients.lab
        self.replaced: dict[str, dict[str, Any]] = {}

    def prepare(self) -> None:
        mappings = {"dynamic": True, "properties": {"tok": {"type": "long"}}}
        status, reply = self.lab.call(0, "PUT", "/races", {"settings": {"number_of_shards": 3}, "mappings": mappings})
        assert status == 200, reply

    def everywhere(self) -> list[Callable[[int, random.Random], None]]:
        return [self.quitter, self.hammer]

    def once(self) -> list[Callable[[None, random.Random], None]]:
        return [self.chain, self.chain, self.watcher]

    def chain(self, _: None, lot: random.Random) -> None:
        """Sends each write the moment that the last is acknowledged, so a cut that is a little off is torn."""
        connections = [Http(self.lab, n) for n in self.lab.nodes]
        while self.clients.running:
            if "seq" not in self.clients.write(lot.choice(connections), "log", f"c{self.clients.token()}", "index", {}):
                self.clients.pause(0.1)

    def watcher(self, _: None, lot: random.Random) -> None:
        def ask(node: int, fresh: str) -> None:
            connection = Http(self.lab, node)
            self.clients.ask_http(connection, "all", fresh=fresh)
            connection.close()

        while self.clients.think(0.04):
            spawn(ask, lot.choice(self.lab.nodes), lot.choice(["refresh", "refresh", "latest"]))

    def quitter(self, node: int, lot: random.Random) -> None:
        while self.clients.think(lot.uniform(0.02, 0.2)):
            spawn(self.give_up, node, lot.choice(self.lab.nodes), lot.choice([0.001, 0.004, 0.05, 0.5, 2, 40]))

    def give_up(self, node: int, other: int, patience: float) -> None:
        """After an error or a hang-up, writes the document again until that is acknowledged. Some first writes bring a new field."""
        id, connection, t0 = f"q{self.clients.token()}", Http(self.lab, node), now()
        connection.call("GET", "/", timeout=0.3)
        status, _ = connection.call("PUT", f"/races/_doc/{id}", {"tok": 0, f"f{int(now()) % 900}": 0}, patience)
        connection.close()
        if status != 0 and status < 500:
            return
        ended = now()
        time.sleep(0.02 if status == 0 else 0)
        for attempt in range(20):
            later, reply = self.lab.call((other + attempt) % self.lab.count, "PUT", f"/races/_doc/{id}", {"tok": 1}, 3)
            if later in (200, 201):
                self.replaced[id] = dict(node=node, status=status, t0=t0, ended=ended, later=reply, acknowledged=now())
                return
            time.sleep(0.2)

    def hammer(self, node: int, lot: random.Random) -> None:
        """The judge holds these bulks to promise 6, as it does those of a rarely written index."""
        connection = Http(self.lab, node)
        body = "".join(f'{{"index":{{"_id":"hot{i}"}}}}\n{{"tok":1}}\n' for i in range(HOT_DOCUMENTS))
        while self.clients.think(0.005):
            t0 = now()
            status, reply = connection.call("POST", "/races/_bulk", body)
            saved = status == 200 and not reply["errors"]
            self.clients.note("rare", node=node, t0=t0, t1=now(), saved=saved)
            connection.call("GET", f"/races/_doc/hot{lot.randrange(HOT_DOCUMENTS)}")
            if not saved:
                self.clients.pause(0.3)

    def conclude(self) -> None:
        replaced = dict(self.replaced)
        status, reply = self.lab.sql(min(self.lab.process), "SELECT _id, tok FROM races", freshness="latest")
        self.clients.fact("O3", status == 200, f"the last read of races failed: {status} {str(reply)[:300]}")
        found = dict(reply["rows"]) if status == 200 else {}
        for id, story in replaced.items() if status == 200 else ():
            promise = "P5" if story["status"] else "W28"
            self.clients.fact(promise, found.get(id) == 1, f"{id} ends as {found.get(id)}: {story}", story["t0"])
