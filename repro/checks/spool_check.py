"""Statements that have been brief turn huge, and their readers dawdle, vanish or lose a worker (P1, Q13, bug 510). Needs root.

Each row follows from its number, so every answer is checked whole. Afterwards no node may hold a temporary file.
"""

import argparse
import collections
import contextlib
import hashlib
import os
import random
import time

from lib.promise_lab import Lab, Pg, PgError, enter, now, say, spawn
from lib.verdict import end

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--opts", default="", help="flags for the nodes' JVMs, as --opts='-D...'")
args = parser.parse_args()
ROWS = 100_000
TEXTS = [hashlib.md5(str(n).encode()).hexdigest() for n in range(ROWS)]
BY_TEXT = sorted(range(ROWS), key=TEXTS.__getitem__)
STATEMENTS = [
    "SELECT n, repeat(k, {times}) FROM t WHERE n < {below} ORDER BY k",
    "SELECT min(n), repeat(k, {times}) FROM t WHERE n < {below} GROUP BY k ORDER BY k",
    "SELECT a.n, repeat(b.k, {times}) FROM t a JOIN t b USING (n) WHERE a.n < {below} ORDER BY 2",
    "SELECT n, repeat(max(k) OVER (ORDER BY k), {times}) FROM t WHERE n < {below} ORDER BY 2",
]

enter()
lab = Lab(3, "400m", f"-ea -Dcutline.cores=2 {args.opts}", name=f"spool-{args.seed}")
lab.found()
lab.create("t", 4, {"n": "long", "k": "keyword"})
lab.fill("t", ((n, {"n": n, "k": TEXTS[n]}) for n in range(ROWS)))
lab.call(0, "POST", "/_refresh")
outcomes: collections.Counter[str] = collections.Counter()
faults: list[str] = []
until = now() + args.seconds


def read(session: Pg, dice: random.Random, text: str, below: int, times: int, how: str) -> str:
    expected = (n for n in (BY_TEXT if below > 50 else sorted(range(below), key=TEXTS.__getitem__)) if n < below)
    session.query("BEGIN")
    session.declare(text.format(below=below, times=times))
    while True:
        for number, payload in session.fetch(dice.choice([1, 100, 5000, 20_000]) if how != "whole" else 0):
            n = next(expected, None)
            if n is None or (number, payload) != (str(n), TEXTS[n] * times):
                faults.append(f"{text}, {below}, {how}: row {number} in place of {n}")
                return "wrong"
        if not session.suspended:
            break
        if how == "vanish":
            return "left"
        time.sleep(dice.choice([0, 0, 0, 1.5]) if below > 50 else 0)
    if next(expected, None) is not None:
        faults.append(f"{text}, {below}, {how}: rows are missing")
    session.query("COMMIT")
    return "right"


def keep_reading(reader: int) -> None:
    dice, text = random.Random(f"{args.seed} {reader}"), STATEMENTS[reader % len(STATEMENTS)]
    while now() < until:
        how, times = dice.choice(["whole", "slowly", "slowly", "vanish"]), dice.choice([2, 10, 40])
        try:
            with contextlib.closing(Pg(lab, reader % 2, 120)) as session:
                for _ in range(12):
                    read(session, dice, text, dice.randint(1, 50), times, "whole")
                outcomes[read(session, dice, text, dice.choice([3000, 30_000, ROWS]), times, how)] += 1
        except (PgError, OSError) as e:
            outcomes[str(e)[:160]] += 1
            if not str(e).startswith("53"):
                faults.append(f"{text}: {e}")


def temporary_files(node: int) -> list[str]:
    folder, links = f"/proc/{lab.process[node].pid}/fd", []
    for name in os.listdir(folder):
        with contextlib.suppress(OSError):
            links.append(os.readlink(f"{folder}/{name}"))
    return [link for link in links if "/spill/" in link]


threads = [spawn(keep_reading, reader) for reader in range(8)]
time.sleep(args.seconds / 2)
lab.kill(2)
for thread in threads:
    thread.join()
time.sleep(5)
faults += [f"n{node} exited with {code}" for node, code in lab.exited().items()]
for node in filter(lab.alive, lab.nodes):
    faults += [f"n{node} still has {link}" for link in temporary_files(node)]
    lines = str(lab.call(node, "GET", "/metrics")[1]).splitlines()
    say(
        f"n{node}", [line for line in lines if line.startswith("cutline_") and ("spill" in line or "query_mem" in line)]
    )
lab.kill(*lab.nodes)
say(dict(outcomes))
print(*faults[:10], sep="\n")
end(*((f"BUG: {len(faults)} faults", 1) if faults else ("ok", 0)))
