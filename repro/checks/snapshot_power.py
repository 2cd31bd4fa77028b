"""All nodes and the repository lose power at each step of making, restoring and deleting a snapshot, beside writes.

Syncs are slow, and the power fails as soon as the files show that a step has begun. Afterwards what was acknowledged must stand,
every SUCCESS must restore to exactly the writes of its cut, and no other may be restored. Needs what promise_lab.py does.
"""

import glob
import itertools
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checks.copies_under_faults import ROWS, Clients, Write, prepare
from lib.promise_lab import Lab, enter, say, spawn

REPOSITORY_DISK = 3
WAIT = "?wait_for_completion"
PIECES = "data/*/" + "?" * 64


def never() -> bool:
    return False


def renaming(index: str) -> dict[str, str]:
    return {"rename_pattern": ".+", "rename_replacement": index}


def found(folder: Path, pattern: str) -> set[str]:
    return set(glob.glob(pattern, root_dir=folder))


def appears(folder: Path, pattern: str, files: int = 1) -> Callable[[], bool]:
    """Tells whether so many such files have come since this call."""
    before = found(folder, pattern)
    return lambda: len(found(folder, pattern) - before) >= files


def vanishes(folder: Path, pattern: str) -> Callable[[], bool]:
    before = found(folder, pattern)
    return lambda: bool(before - found(folder, pattern))


class Story:
    def __init__(self, lab: Lab, root: Path) -> None:
        self.lab = lab
        self.repository = root / "r"
        self.clients = Clients(lab)
        self.numbers = itertools.count()
        self.made: dict[str, dict[str, Write]] = {}
        spawn(self.clients.repeat, self.clients.write)

    def interrupt(self, step: str, has_begun: Callable[[], bool], method: str, path: str, body: Any = None) -> bool:
        """Whether the request had been acknowledged when the power failed."""
        lab, replies = self.lab, []
        for node in lab.nodes:
            lab.disk[node].set(60)
        request = spawn(lambda: replies.append(self.clients.call(method, f"/_snapshot/r/{path}", body)))
        while request.is_alive() and not has_begun():
            time.sleep(0.001)
        if has_begun is not never and not request.is_alive():
            print(f"could not stage: {step} was not seen")
            sys.exit(2)
        lab.power_off(REPOSITORY_DISK, *lab.nodes)
        request.join()
        say(f"power lost at {step} of {method} {path}, which got {replies[0][0]}")
        for node in lab.nodes:
            lab.disk[node].set()
            lab.start(node)
        if lab.green() is None:
            print("BUG: the cluster does not recover:", self.clients.call("GET", "/_cluster/health"))
            sys.exit(1)
        return bool(replies[0][0] == 200)

    def listed(self) -> dict[str, Any]:
        snapshots = self.clients.insist("GET", "/_snapshot/r/_all?explain_cut")[1]["snapshots"]
        return {snapshot["snapshot"]: snapshot for snapshot in snapshots}

    def compare(self, index: str, name: str) -> None:
        _, reply = self.clients.call("POST", "/_sql", {"query": ROWS.format(index), "freshness": "latest"})
        self.clients.compare("O29", reply.get("rows", []), self.made[name], f"{name}: {reply.get('error')}")
        self.clients.insist("DELETE", f"/{index}")

    def try_restoring(self, name: str) -> None:
        index = f"copy{next(self.numbers)}"
        answer = self.clients.call("POST", f"/_snapshot/r/{name}/_restore{WAIT}", renaming(index))
        self.clients.hold("O30", (answer[0] == 200) == (name in self.made), (name, answer))
        if name in self.made:
            self.compare(index, name)

    def make(self, step: str, has_begun: Callable[[], bool]) -> None:
        name, before = f"s{next(self.numbers)}", list(self.clients.history)
        acknowledged = self.interrupt(step, has_begun, "PUT", name + WAIT, {"indices": "orders"})
        snapshot = self.listed().get(name, {"state": "MISSING"})
        say(name, "is", snapshot["state"])
        if snapshot["state"] == "SUCCESS":
            numbers = snapshot["cut"]["seq_no"]["orders"]
            self.clients.hold("O29", all(seq_no <= numbers[shard] for shard, seq_no in before), name)
            self.made[name] = self.clients.state_at(numbers)
        else:
            self.clients.hold("O30", not acknowledged and snapshot["state"] != "IN_PROGRESS", snapshot)
        self.try_restoring(name)

    def restore(self, step: str, has_begun: Callable[[], bool]) -> None:
        name, index = list(self.made)[-1], f"copy{next(self.numbers)}"
        self.interrupt(step, has_begun, "POST", f"{name}/_restore{WAIT}", renaming(index))
        self.compare(index, name)

    def delete(self, step: str, pattern: str | None) -> None:
        """It deletes a snapshot from which another has borrowed files."""
        doomed, heir = (f"s{next(self.numbers)}" for _ in range(2))
        for name in (doomed, heir):
            body = {"indices": "orders", "incremental": name == heir}
            _, reply = self.clients.insist("PUT", f"/_snapshot/r/{name}{WAIT}&explain_cut", body)
            self.made[name] = self.clients.state_at(reply["snapshot"]["cut"]["seq_no"]["orders"])
        # Only a purge frees pieces at once.
        target = doomed + "?purge" * (pattern == PIECES)
        acknowledged = self.interrupt(step, vanishes(self.repository, pattern) if pattern else never, "DELETE", target)
        if snapshot := self.listed().get(doomed):
            self.clients.hold("O31", not acknowledged and snapshot["state"] == "SUCCESS", f"{doomed} is back")
            self.try_restoring(doomed)
        self.try_restoring(heir)

    def tell(self) -> None:
        self.make("the draft of its name", appears(self.repository, "snapshots/*.part"))
        self.make("its name", appears(self.repository, "snapshots/*[!t]"))
        self.make("the draft of a piece", appears(self.repository, "data/*/*.part"))
        self.make("the sixth piece", appears(self.repository, PIECES, 6))
        self.make("the draft of its end", appears(self.repository, "data/*/ended*.part"))
        self.make("its end", appears(self.repository, "data/*/ended"))
        self.make("the reply", never)
        groups = Path(self.lab.data(0), "groups")
        self.restore("the first file", appears(groups, "*/*/*.part/*"))
        self.restore("the rewind", appears(groups, "*/shards/shard-[0-9].part/segments_*"))
        self.restore("the first shard", appears(groups, "*/shards/shard-[0-9]"))
        self.restore("the reply", never)
        self.delete("its name", "snapshots/*")
        self.delete("the first piece", PIECES)
        self.delete("the reply", None)
        self.clients.insist("DELETE", "/_snapshot/r/*")
        self.clients.insist("POST", "/_snapshot/r/_cleanup?purge")
        left = [str(path) for path in self.repository.glob("data/*/*")]
        self.clients.hold("O31", not left, f"files are left: {left}")


def main() -> None:
    enter()
    lab = Lab(REPOSITORY_DISK + 1, "512m", name="snapshot-power")
    lab.nodes = range(REPOSITORY_DISK)
    root = Path(lab.data(REPOSITORY_DISK)).parent
    prepare(lab, str(root))
    story = Story(lab, root)
    story.tell()
    story.clients.end()


if __name__ == "__main__":
    main()
