"""Replaces the last release by PRODUCT node by node, with the clients and the judge of promise_check.py.

On the way nodes lose power, are killed and go back to the earlier build. The level must not rise while a node is
older or away. Once it has, the earlier build must be refused, on a node's folder and on an empty one. It needs root.
"""

import argparse
import gc
import hashlib
import os
import pickle
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from lib.history import built
from lib.promise_clients import Clients
from lib.promise_faults import Faults, single
from lib.promise_judge import Judge, acked
from lib.promise_lab import PRODUCT, Lab, enter, now, say

PROMISE = "upgrade"
AS_IF_LARGE = "-Dcutline.key_numbers=on -Dcutline.projections=on"


def contents(folder: str) -> dict[Path, bytes]:
    return {path: hashlib.sha1(path.read_bytes()).digest() for path in Path(folder).rglob("*") if path.is_file()}


def joins_by_numbers(lab: Lab, n: int) -> float:
    lines = str(lab.call(n, "GET", "/metrics")[1]).splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("cutline_joins_by_numbers"))


class Steps(Faults):
    """Each takes the number of its node, in place of the one that was drawn."""

    earlier = ""

    def stop(self, n: int) -> None:
        self.now["victims"] = [n]
        process = self.lab.process.pop(n)
        process.terminate()
        process.wait()

    def start(self, n: int, build: str | None) -> None:
        self.lab.product = build
        self.lab.start(n)

    def levels(self) -> set[Any]:
        return {self.lab.call(n, "GET", "/_cluster/health")[1].get("wire_level") for n in self.lab.process} - {None}

    def cannot_finish(self, through: int, status: int, why: str) -> None:
        before = self.levels()
        reply = self.lab.call(through, "POST", "/_cluster/_finish_upgrade")
        say(reply)
        self.fact(PROMISE, reply[0] == status and why in str(reply[1]), f"finish-upgrade answered {reply}")
        self.fact(PROMISE, self.levels() == before and len(before) == 1, f"levels {before} became {self.levels()}")

    @single
    def forward(self, _: int, n: int) -> None:
        self.stop(n)
        self.start(n, PRODUCT)

    @single
    def stumble(self, _: int, n: int) -> None:
        """Loses power on the earlier build, and again as the new one joins."""
        self.now["victims"] = [n]
        for _ in range(2):
            self.lab.power_off(n)
            self.start(n, PRODUCT)
            self.lab.listening(n)
            time.sleep(self.lot.uniform(0, 3))

    @single
    def back(self, _: int, n: int) -> None:
        self.stop(n)
        self.start(n, self.earlier)
        self.lab.green()
        self.cannot_finish(self.lab.others(n)[0], 400, f"nodes [n{n}] run a build that lacks")

    @single
    def away(self, _: int, n: int) -> None:
        self.now["victims"] = [n]
        self.lab.kill(n)
        self.wait()
        self.cannot_finish(self.lab.others(n)[0], 503, f"nodes [n{n}] do not answer")
        self.start(n, PRODUCT)

    @single
    def cut_short(self, _: int, n: int) -> None:
        """Loses power while it stamps its folder, which the others have done."""
        self.now["victims"] = [n]
        self.lab.disk[n].set(10**9)
        ending = threading.Timer(3, self.lab.power_off, [n])
        ending.start()
        self.cannot_finish(self.lab.others(n)[0], 503, f"n{n}")
        ending.join()
        self.lab.heal()
        self.start(n, PRODUCT)

    @single
    def finish(self, _: int, n: int) -> None:
        self.now["victims"] = []
        reply = self.lab.call(n, "POST", "/_cluster/_finish_upgrade")
        newest = {int(row["max_wire_level"]) for row in self.lab.table("nodes")}
        self.fact(PROMISE, reply[0] == 200 and self.levels() == newest, f"{reply}: at {self.levels()} of {newest}")
        self.wait()

    @single
    def too_late(self, _: int, n: int) -> None:
        lab = self.lab
        self.stop(n)
        before = contents(lab.data(n))
        lab.product = self.earlier
        ended = subprocess.run(lab.command(n), env=lab.env(n), capture_output=True, text=True, timeout=120)
        say(ended.stderr.strip())
        self.fact(PROMISE, ended.returncode == 1 and "Nothing was changed" in ended.stderr, ended.stderr)
        self.fact(PROMISE, contents(lab.data(n)) == before, "the earlier build changed a folder that it refused")
        lab.wipe(n)
        self.start(n, self.earlier)
        log, end = Path(f"{lab.dir}/n{n}.log"), now() + 60
        while "too old" not in log.read_text() and now() < end:
            time.sleep(0.5)
        self.fact(PROMISE, "too old" in log.read_text(), "the earlier build was not told why it cannot join")
        self.fact(PROMISE, not os.listdir(f"{lab.data(n)}/groups"), "the earlier build was given replicas")
        self.stop(n)
        self.start(n, PRODUCT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4, help="above 3, joins must cross between the builds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load", type=float, default=0.1)
    parser.add_argument("--beside", default="schema", help="as for promise_check.py; `features` wants six cores")
    parser.add_argument("--opts", default=f"-Dcutline.cores=2 -XX:TieredStopAtLevel=1 {AS_IF_LARGE}")
    args = parser.parse_args()
    Steps.earlier = built()
    enter()
    gc.disable()
    lab = Lab(args.nodes, "768m", args.opts, name=f"upgrade-{args.seed}")
    lab.product = Steps.earlier
    lab.found()
    clients = Clients(lab, args.seed, args.beside.split(","), args.load)
    clients.prepare()
    clients.note("fault", name="warm-up", victims=[], single=False, t0=0, t1=now() + 12, t2=now() + 12)
    clients.begin()
    time.sleep(17)
    steps = Steps(lab, clients, args.seed, 8)
    rest = [f"forward:{n}" for n in range(2, args.nodes)]
    ending = ["away:2", "back:0", "stumble:0", "cut-short:2", "finish:1", "too-late:2"]
    for step in ["forward:0", "stumble:1", "away:0", *rest, *ending]:
        if not steps.deal(step):
            break
        time.sleep(5)
        say("joins by a join index, since each node's start:", [joins_by_numbers(lab, n) for n in lab.nodes])
    clients.end()
    lab.kill(*lab.nodes)
    Path(f"{lab.dir}/record").write_bytes(pickle.dumps(clients.record))
    judge = Judge(clients.record)
    print(f"{sum(map(acked, judge.writes))} acknowledged writes, {len(judge.answers)} answers")
    judge.report()
    for case in judge.broken[PROMISE]:
        print(*case)
    broken = [promise for promise, cases in judge.broken.items() if cases]
    died = judge.of["client-died"]
    print("BUG: broken are " + " ".join(broken) if broken else "the recorder failed" if died else "ok")
    sys.stdout.flush()
    os._exit(1 if broken else 2 if died else 0)


if __name__ == "__main__":
    main()
