"""Snapshots, restores and named cuts hold exactly the writes of their cuts, while nodes fail and ids come and go.

    copies_under_faults.py SEED NODES FAULT,...     of kill, pause, partition, wipe, old-disk and power-all

Every write has an external version and is sent until its number is known, so the history is complete.
Needs what promise_lab.py does.
"""

import collections
import itertools
import json
import os
import random
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any, NamedTuple

from lib.promise_lab import Lab, enter, say, spawn

IDS = 1500
KEYS = 50
ROWS = "SELECT o._id, o.n, s.n FROM {} o JOIN suppliers s USING (key)"


class Write(NamedTuple):
    id: str
    version: int
    deletes: bool

    def lines(self) -> str:
        head = {"_id": self.id, "version": self.version, "version_type": "external"}
        source = {"key": f"k{self.version % KEYS}", "n": self.version}
        parts = [{"delete": head}] if self.deletes else [{"index": head}, source]
        return "".join(json.dumps(part) + "\n" for part in parts)


class Clients:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.running = True
        self.versions = itertools.count(1)
        self.history: dict[tuple[int, int], Write] = {}
        self.named: dict[str, dict[str, Write]] = {}
        self.restored: dict[str, dict[str, Write]] = {}
        self.checks: collections.Counter[str] = collections.Counter()
        self.broken: set[str] = set()

    def hold(self, promise: str, held: bool, what: object) -> None:
        self.checks[promise] += 1
        if not held:
            self.broken.add(promise)
            say(promise, "is broken:", str(what)[:600])

    def call(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        return self.lab.call(random.choice(self.lab.nodes), method, path, body, timeout=120)

    def insist(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        while not 200 <= (answer := self.call(method, path, body))[0] < 429:
            time.sleep(0.2)
        return answer

    def bulk(self, index: str, writes: list[Write]) -> list[Any]:
        results: dict[Write, Any] = {}
        while left := [write for write in writes if write not in results]:
            _, reply = self.insist("POST", f"/{index}/_bulk", "".join(write.lines() for write in left))
            items = (next(iter(item.values())) for item in reply["items"])
            results |= {write: item for write, item in zip(left, items, strict=True) if item["status"] < 429}
        return [results[write] for write in writes]

    def draw(self) -> list[Write]:
        ids = random.sample(range(random.choice([60, IDS])), 40)
        return [Write(str(number), next(self.versions), random.random() < 0.35) for number in ids]

    def write(self, _: int) -> None:
        writes = self.draw()
        for write, item in zip(writes, self.bulk("orders", writes), strict=True):
            result = self.insist("GET", f"/orders/_doc/{write.id}")[1] if item["status"] == 409 else item
            place = (result["_shard"], result["_seq_no"])
            self.hold("W6", self.history.setdefault(place, write) == write, (write, result))

    def state_at(self, numbers: list[int]) -> dict[str, Write]:
        places = [(shard, number) for shard, last in enumerate(numbers) for number in range(last + 1)]
        while not all(place in self.history for place in places):
            time.sleep(0.2)
        return {self.history[place].id: self.history[place] for place in places}

    def compare(self, promise: str, rows: list[Any], state: dict[str, Write], what: str) -> None:
        right = {(write.id, write.version, write.version % KEYS) for write in state.values() if not write.deletes}
        differing = right ^ set(map(tuple, rows))
        self.hold(promise, not differing and len(rows) == len(right), (what, len(rows), len(right), differing))

    def read(self, _: int) -> None:
        asked = [("N2", self.named, name, "saved", {"cut": name}) for name in list(self.named)]
        asked += [("O29", self.restored, name, name, {"freshness": "latest"}) for name in list(self.restored)]
        for promise, kept, name, table, options in asked:
            status, reply = self.insist("POST", "/_sql", {"query": ROWS.format(table), **options})
            if (state := kept.get(name)) is not None:
                self.compare(promise, reply.get("rows", []), state, f"{name}: {status} {reply.get('error')}")
        time.sleep(0.3)

    def name(self, number: int) -> None:
        name, before = f"c{number}", list(self.history)
        if self.call("PUT", f"/_cuts/{name}", {"indices": ["orders", "suppliers"]})[0] == 200:
            _, reply = self.insist("POST", "/_sql", {"query": ROWS.format("saved"), "cut": name, "explain_cut": True})
            numbers = reply["cut"]["seq_no"]["orders"]
            self.hold("N1", all(seq_no <= numbers[shard] for shard, seq_no in before), name)
            self.named[name] = self.state_at(numbers)
        if len(self.named) > 4:
            del self.named[old := random.choice(list(self.named)[1:])]
            if self.insist("DELETE", f"/_cuts/{old}")[0] == 200:
                self.hold("N4", self.call("POST", "/_sql", {"query": ROWS.format("saved"), "cut": old})[0] != 200, old)
        time.sleep(2)

    def snapshot(self, number: int) -> None:
        path, before = f"/_snapshot/r/s{number}", list(self.history)
        spawn(self.insist, "DELETE", f"/_snapshot/r/s{number - 1}?purge")
        made = self.call("PUT", f"{path}?wait_for_completion", {"indices": "orders"})[0]
        listed = self.insist("GET", f"{path}?explain_cut")[1].get("snapshots", [{"state": "MISSING"}])[0]
        self.hold("O30", made != 200 or listed["state"] == "SUCCESS", listed)
        if listed["state"] == "SUCCESS":
            numbers = listed["cut"]["seq_no"]["orders"]
            self.hold("O29", all(seq_no <= numbers[shard] for shard, seq_no in before), path)
            self.restore(path, f"copy{number}", self.state_at(numbers))

    def restore(self, path: str, index: str, state: dict[str, Write]) -> None:
        answer = self.insist("POST", f"{path}/_restore", {"rename_pattern": ".+", "rename_replacement": index})
        self.hold("O31", answer[0] == 200 or "exists" in str(answer[1]), answer)
        while self.insist("DELETE", path)[0] not in (200, 404):
            time.sleep(0.05)
        _, reply = self.insist("POST", "/_sql", {"query": ROWS.format(index)})
        self.compare("O32", reply.get("rows", []), state, f"{index}: {reply.get('error')}")
        stale = [write._replace(deletes=False) for write in state.values()]
        self.hold("O29", all(item["status"] == 409 for item in self.bulk(index, stale)), f"{index} took old versions")
        self.bulk(index, later := self.draw())
        self.restored[index] = state | {write.id: write for write in later}
        if len(self.restored) > 3:
            del self.restored[old := list(self.restored)[1]]
            self.insist("DELETE", f"/{old}")

    def repeat(self, step: Callable[[int], None]) -> None:
        try:
            for number in itertools.takewhile(lambda _: self.running, itertools.count()):
                step(number)
                time.sleep(0.05)
        except (KeyError, TypeError, AttributeError):
            self.hold("an answer's form", False, traceback.format_exc()[-500:])

    def end(self) -> None:
        say(dict(self.checks))
        print(f"BUG: broken are {sorted(self.broken)}" if self.broken else "ok")
        sys.exit(bool(self.broken))


def deal(lab: Lab, fault: str, node: int) -> None:
    if fault == "old-disk":
        lab.keep_copy(node)
    elif fault == "pause":
        lab.signal(node, "STOP")
    elif fault == "partition":
        lab.split([node], lab.others(node))
    else:
        lab.power_off(*(lab.nodes if fault == "power-all" else [node]))
    time.sleep(6)
    lab.signal(node, "CONT")
    lab.heal()
    if fault == "old-disk":
        lab.kill(node)
        lab.put_copy_back(node)
    elif fault == "wipe":
        lab.wipe(node)
    for stopped in lab.others(*lab.process):
        lab.start(stopped)


def prepare(lab: Lab, root: str) -> None:
    lab.opts = f"-Dcutline.cores=2 -Dcutline.snapshot_root={root}"
    lab.found()
    for index in ("orders", "suppliers"):
        lab.create(index, 4, {"key": "keyword", "n": "long"}, number_of_groups=2)
    lab.fill("suppliers", ((key, {"key": f"k{key}", "n": key}) for key in range(KEYS)))
    lab.sql(0, "CREATE VIEW saved AS SELECT _id, * FROM orders")
    lab.call(0, "PUT", "/_snapshot/r", {"type": "fs", "settings": {"location": "r"}})


def main() -> None:
    enter()
    random.seed(seed := int(sys.argv[1]))
    lab = Lab(int(sys.argv[2]), "768m", name=f"copies-{seed}")
    os.mkdir(root := f"{lab.mem}/snapshots")
    prepare(lab, root)
    clients = Clients(lab)
    steps = (clients.write, clients.read, clients.name, clients.snapshot)
    threads = {step.__name__: spawn(clients.repeat, step) for step in steps}
    for fault in sys.argv[3].split(","):
        time.sleep(random.uniform(6, 10))
        say(fault, "on node", node := random.choice(lab.nodes), "after", dict(clients.checks))
        deal(lab, fault, node)
        clients.hold("O3", lab.green() is not None and not lab.exited(), f"no recovery from {fault}")
        if clients.broken:
            break
    clients.running = False
    for name, thread in threads.items():
        thread.join(60)
        clients.hold("O3", not thread.is_alive(), f"the client '{name}' never got its answer")
    clients.end()


if __name__ == "__main__":
    main()
