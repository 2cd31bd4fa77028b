"""Loads dashboards with cut keys on every node, beside a writer and faults. Needs root, as promise_check.py does.

Panels that end within a window of their key's first must agree, and hold what was acknowledged before that began. A key's cut must
never go back, and no panel may fail on a sound node.
"""

import argparse
import collections
import contextlib
import random
import time
from typing import NamedTuple

from lib.promise_lab import Lab, Pg, PgError, enter, now, say, spawn
from lib.verdict import end

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--faults", type=int, default=12)
args = parser.parse_args()
WINDOWS = [1, 2, 5]


class Panel(NamedTuple):
    key: str
    window: int
    node: int
    began: float
    ended: float
    acknowledged: int
    cut: int | None
    seen: str


enter()
lot, lab = random.Random(args.seed), Lab(args.nodes, "500m", "-ea -Dcutline.cores=2", name=f"keys-{args.seed}")
lab.found()
lab.create("t", 1, {"n": "long"})
lab.fill("t", [("only", {"n": 0})])
panels: list[Panel] = []
victims: list[tuple[float, float, int]] = []
acknowledged, running = 0, True


def keep_writing() -> None:
    global acknowledged
    n = 0
    while running:
        n += 1
        if lab.call(n % args.nodes, "PUT", f"/t/_doc/only?version={n}&version_type=external", {"n": n}, 1)[0] == 200:
            acknowledged = n
        time.sleep(0.05)


def ask(key: str, window: int, node: int) -> None:
    began, floor = now(), acknowledged
    try:
        with contextlib.closing(Pg(lab, node)) as session:
            session.query(f"SET cutline.cut_key = '{key}'; SET cutline.cut_window = '{window}s'")
            session.query("SET cutline.freshness = latest")
            seen, cut = session.query("SELECT n FROM t")[0][0], int(session.last_cut()["id"])
    except (PgError, OSError) as e:
        seen, cut = str(e), None
    panels.append(Panel(key, window, node, began, now(), floor, cut, seen))


def keep_loading(viewer: int) -> None:
    """Every other viewer takes a key for each load. The rest keep theirs."""
    dice, loads = random.Random(f"{args.seed} {viewer}"), 0
    while running:
        loads += viewer % 2
        for _ in range(5):
            spawn(ask, f"{viewer}.{loads}", WINDOWS[viewer % len(WINDOWS)], dice.choice(lab.nodes))
            time.sleep(dice.choice([0, 0, 0.05, 0.3]))
        time.sleep(dice.uniform(0, 2.5))


def deal(name: str, victim: int) -> None:
    others = lab.others(victim)
    {
        "partition": lambda: lab.split([victim], others),
        "deaf": lambda: lab.drop(others, [victim]),
        "mute": lambda: lab.drop([victim], others),
        "link": lambda: lab.split([victim], others[:1]),
        "loss": lambda: lab.split([victim], others, 20),
        "slow": lambda: lab.delay(victim, 700),
        "pause": lambda: lab.signal(victim, "STOP"),
        "kill": lambda: lab.kill(victim),
    }[name]()
    time.sleep(lot.uniform(2, 10))
    lab.heal()
    if name == "kill":
        lab.start(victim)
    lab.signal(victim, "CONT")


time.sleep(max(WINDOWS))
threads = [spawn(keep_writing), *(spawn(keep_loading, viewer) for viewer in range(18))]
time.sleep(10)
kinds = lot.sample(["partition", "deaf", "mute", "link", "loss", "slow", "pause", "kill"], 8)
for turn in range(args.faults):
    victim, began = lot.choice(lab.nodes), now()
    say(kinds[turn % len(kinds)], f"on n{victim}")
    deal(kinds[turn % len(kinds)], victim)
    if lab.green() is None:
        end(f"BUG: not well: {lab.trouble}", 1)
    victims.append((began, now(), victim))
    time.sleep(lot.uniform(2, 6))
running = False
time.sleep(12)
lab.kill(*lab.nodes)

faults: dict[str, list[str]] = collections.defaultdict(list)
by_key: dict[str, list[Panel]] = collections.defaultdict(list)
for panel in sorted(panels, key=lambda panel: panel.began):
    by_key[panel.key].append(panel)
    if panel.cut is None and not any(
        n == panel.node and t0 <= panel.ended and panel.began <= t1 for t0, t1, n in victims
    ):
        faults["failed"].append(str(panel))
for of_key in by_key.values():
    first, answered = of_key[0], [panel for panel in of_key if panel.cut is not None]
    within = [panel for panel in answered if panel.ended < first.began + first.window]
    if len({(panel.cut, panel.seen) for panel in within}) > 1:
        faults["disagreed"].append(str(within))
    faults["old"] += [str(panel) for panel in answered if int(panel.seen) < first.acknowledged]
    for panel in answered:
        newer = [each for each in answered if each.ended < panel.began and (each.cut or 0) > (panel.cut or 0)]
        faults["went back"] += [f"{panel} after {each}" for each in newer[:1]]
for kind, cases in faults.items():
    for case in cases[:5]:
        print(kind.upper(), case[:700])
say(f"{len(panels)} panels of {len(by_key)} keys, {sum(panel.cut is not None for panel in panels)} answered")
if any(faults.values()):
    end("BUG: " + ", ".join(f"{len(cases)} {kind}" for kind, cases in faults.items() if cases), 1)
end("ok", 0)
