"""Named cuts keep their rows while every document is rewritten over and over, and leave no file behind once they are deleted.

power     all nodes lose power, ever later in the making of a cut, and then in the deleting of one. Syncs are slow, so each step is hit
rebuilds  each disk is emptied in turn, once merges have dropped the cuts' rows. Then a node is added and another drained
losses    one node goes on alone, with metadata from before the cuts: accept-metadata-loss, and then accept-data-loss

Needs what promise_lab.py does.
"""

import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

from lib.promise_lab import Lab, enter, say, sh, spawn

DOCUMENTS = 4000
INDICES = {"indices": ["orders", "suppliers"]}
JOIN = "SELECT o._id, o.n, s.n FROM orders o FULL JOIN suppliers s USING (key) ORDER BY 1, 3"
VERSIONS = "SELECT _id, _shard, _seq_no, n FROM orders"


def end(verdict: str, status: int) -> NoReturn:
    print(verdict)
    sys.exit(status)


class Story:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.kept: dict[str, Any] = {}
        self.saved: list[tuple[str, int, int, int]] = []
        self.numbers = itertools.count()
        fields = {"key": {"type": "keyword"}, "n": {"type": "long"}}
        for index in INDICES["indices"]:
            settings = {"number_of_shards": 4, "number_of_groups": 2}
            self.must("PUT", f"/{index}", {"settings": settings, "mappings": {"properties": fields}})
            self.write(index, list(range(DOCUMENTS)))
        spawn(self.keep_writing)

    def call(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        return self.lab.call(random.choice(list(self.lab.process) or [0]), method, path, body, timeout=200)

    def must(self, method: str, path: str, body: Any = None) -> Any:
        status, reply = self.call(method, path, body)
        if status != 200:
            end(f"could not stage: {method} {path}: {reply}", 2)
        return reply

    def write(self, index: str, ids: list[int]) -> None:
        n = next(self.numbers)
        lines = (f'{{"index":{{"_id":"{i}"}}}}\n{{"key":"k{i}","n":{n}}}\n' for i in ids)
        status, reply = self.call("POST", f"/{index}/_bulk", "".join(lines))
        if status == 200 and index == "orders":
            items = (item["index"] for item in reply["items"])
            self.saved += [(each["_id"], each["_shard"], each["_seq_no"], n) for each in items if each["status"] < 300]

    def keep_writing(self) -> None:
        while True:
            self.write(random.choice(INDICES["indices"]), random.sample(range(DOCUMENTS), 50))
            time.sleep(0.05)

    def read(self, name: str, node: int) -> Any:
        """It has no order that an acknowledged write had replaced by then, and lacks none."""
        body = {"queries": [{"query": JOIN}, {"query": VERSIONS}], "cut": name, "explain_cut": True}
        status, reply = self.lab.call(node, "POST", "/_sql", body)
        if status != 200:
            end(f"BUG: node {node} cannot read {name}: {reply}", 1)
        numbers = reply["cut"]["seq_no"]["orders"]
        rows = {row[0]: tuple(row) for row in reply["results"][1]["rows"]}
        right = len(reply["results"][1]["rows"]) == len(rows) == DOCUMENTS
        right = right and all(seq_no <= numbers[shard] for _, shard, seq_no, _ in rows.values())
        if not right or any(rows[w[0]][2] <= w[2] <= numbers[w[1]] and rows[w[0]] != w for w in list(self.saved)):
            end(f"BUG: {name} has other orders than were written by its numbers", 1)
        return reply["results"][0]["rows"], reply["cut"]["seq_no"]

    def name(self, name: str) -> None:
        self.must("PUT", f"/_cuts/{name}", INDICES)
        self.kept[name] = self.read(name, min(self.lab.process))

    def check(self) -> None:
        if self.lab.green(240) is None:
            end("could not stage: the cluster is not green", 2)
        self.must("POST", "/_refresh")
        for name, node in itertools.product(self.kept, self.lab.process):
            if self.read(name, node) != self.kept[name]:
                end(f"BUG: {name} has changed on node {node}", 1)
        cuts = self.must("GET", "/_cuts")["cuts"]
        say("checked;", ", ".join(f"{cut['name']} {cut['state']} {cut['kept_versions']}" for cut in cuts))

    def states(self) -> dict[str, str]:
        return {cut["name"]: cut["state"] for cut in self.must("GET", "/_cuts")["cuts"]}

    def wait(self, what: str, done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 300
        while not done():
            if time.monotonic() > deadline:
                end(f"BUG: {what} after 300 s: {json.dumps(self.must('GET', '/_cuts'))}", 1)
            time.sleep(1)

    def await_merges(self) -> None:
        self.wait("no merge has dropped a row", lambda: self.must("GET", "/_cuts")["kept_versions"] > 2 * DOCUMENTS)

    def interrupt(self, seconds: float, method: str, name: str, body: Any = None) -> bool:
        """Whether the request had been acknowledged when the power failed."""
        replies = []
        for node in self.lab.process:
            self.lab.disk[node].set(100)
        request = spawn(lambda: replies.append(self.call(method, f"/_cuts/{name}", body)))
        request.join(seconds)
        nodes = list(self.lab.process)
        self.lab.power_off(*nodes)
        request.join()
        for node in nodes:
            self.lab.disk[node].set()
            self.lab.start(node)
        say(f"power lost {seconds} s into {method} {name}, which got {replies[0][0]}")
        self.check()
        return replies[0][0] == 200

    def power(self) -> None:
        for number, seconds in enumerate([0.3, 0.6, 0.9, 1.2, 1.5, 60]):
            if self.interrupt(seconds, "PUT", f"c{number}", INDICES):
                self.kept[f"c{number}"] = self.read(f"c{number}", 0)
        for number, seconds in enumerate([0.3, 0.6, 0.9, 60]):
            self.must("PUT", f"/_cuts/d{number}", INDICES)
            if self.interrupt(seconds, "DELETE", f"d{number}") and f"d{number}" in self.states():
                end("BUG: a deleted cut is back", 1)

    def rebuilds(self) -> None:
        # Or the logs would still reach back to the first write, and no file would be copied.
        for number in range(800):
            self.must("POST", f"/orders/_update/{number % 20}", {"doc": {}, "upsert": {"padding": "x" * 200_000}})
        self.await_merges()
        # A replica is rebuilt from the last checkpoint, and this is time for another.
        time.sleep(45)
        for node in range(3):
            self.lab.kill(node)
            self.lab.wipe(node)
            self.lab.start(node)
            self.check()
            if not self.has_kept_files(node):
                end("could not stage: the replicas were rebuilt from the log alone", 2)
        self.lab.start(3)
        self.check()
        self.must("POST", "/_nodes/n0/_drain")
        self.wait(
            "n0 is not drained", lambda: all(r["node"] != "n0" for r in self.must("GET", "/_cat/shards?format=json"))
        )

    def losses(self, old: str) -> None:
        self.await_merges()
        self.lab.kill(0, 1, 2)
        groups = [group.name for group in Path(old, "groups").iterdir() if not (group / "shards").exists()]
        for part in ["state", *(f"groups/{group}" for group in groups)]:
            sh(f"rm -rf {self.lab.data(0)}/{part}; cp -a {old}/{part} {self.lab.data(0)}/{part}")
        self.lab.start(0)
        self.lab.listening(0)
        self.must("POST", "/_cluster/_accept_metadata_loss")
        for index in INDICES["indices"]:
            self.must("POST", f"/{index}/_accept_data_loss")
            status, reply = self.call("DELETE", f"/{index}")
            say(status, reply)
            if status != 409:
                end(f"BUG: {index} could be deleted under its cuts", 1)
        for node in (1, 2):
            self.lab.wipe(node)
            self.lab.start(node)
        self.check()

    def finish(self) -> None:
        self.wait("a cut is half done", lambda: set(self.states().values()) <= {"ready"})
        if not set(self.kept) <= set(self.states()):
            end("BUG: a cut is no longer listed", 1)
        for name in self.states():
            self.kept.setdefault(name, self.read(name, 0))
        for name in list(self.kept):
            self.check()
            self.must("DELETE", f"/_cuts/{name}")
            del self.kept[name]
        self.wait("files are left", lambda: not any(map(self.has_kept_files, self.lab.process)))

    def has_kept_files(self, node: int) -> bool:
        return any(Path(self.lab.data(node), "groups").glob("*/shards/*/kept-*"))


def main() -> None:
    enter()
    lab = Lab(4, "512m", name="named-cuts")
    lab.nodes = range(3)
    lab.found()
    story = Story(lab)
    lab.keep_copy(0)
    story.name("first")
    time.sleep(3)
    story.name("second")
    stories: dict[str, Callable[[], None]] = {
        "power": story.power,
        "rebuilds": story.rebuilds,
        "losses": lambda: story.losses(f"{lab.mem}/old0"),
    }
    stories[sys.argv[1]]()
    story.finish()
    end("ok", 0)


if __name__ == "__main__":
    main()
