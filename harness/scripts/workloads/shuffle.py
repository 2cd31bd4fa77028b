#!/usr/bin/env python3
"""Times each query with the tables of every FROM list in several orders, and compares the answers.

    bin/cutline bench compare SUITE --cluster DIR          # loads the tables
    bin/cutline bench compare SUITE --show-sql | harness/scripts/workloads/shuffle.py URL

It fails if an answer differs, or if one order takes more than twice as long as another. Needs psql.
"""

import argparse
import math
import random
import re
import statistics
import subprocess
import sys
from typing import Any

TABLE = r"\w+(?: +(?:AS +)?(?!WHERE|GROUP|ORDER)\w+)?"
FROM_LIST = re.compile(rf"(?<=FROM)\s+({TABLE}(?:\s*,\s*{TABLE})+)", re.I)
TIMEOUT_S = 30


def shuffled(query: str, dice: random.Random) -> str:
    def one(found: re.Match) -> str:
        tables = re.split(r"\s*,\s*", found.group(1))
        return " " + ", ".join(dice.sample(tables, len(tables)))

    return FROM_LIST.sub(one, query)


def run(url: str, query: str) -> Any:
    """The sorted rows and the milliseconds. One that runs out of time has no rows."""
    script = f"SET statement_timeout = '{TIMEOUT_S}s';\nSET cutline.cache = off;\n\\timing on\n{query}\n"
    done = subprocess.run(["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url], input=script, text=True, capture_output=True)
    if done.returncode != 0:
        print(done.stderr.strip(), file=sys.stderr)
        return None, math.inf
    [(rows, ms)] = re.findall(r"\A(.*)Time: ([\d.]+)", done.stdout, re.S)
    # Sums of doubles depend on the order in their last digits.
    return sorted(re.sub(r"\d+\.\d+", lambda number: f"{float(number.group()):.6g}", rows).splitlines()), float(ms)


def main(args: Any) -> Any:
    passed = True
    print(f"{'ms':36}{'written':>10}{'fastest':>10}{'slowest':>10}{'ratio':>8}")
    for name, query in re.findall(r"^-- (.*)\n([^;]*;)", sys.stdin.read(), re.M):
        if not FROM_LIST.search(query):
            continue
        dice = random.Random(args.seed)
        orders = [query] + [shuffled(query, dice) for _ in range(args.orders)]
        # The orders take turns, so that a slow moment of the machine falls on all alike. The first round only warms up.
        runs: list[list] = [[] for _ in orders]
        for _ in range(1 + args.repeats):
            for order, done in zip(orders, runs, strict=False):
                done.append(done[-1] if done and done[-1][0] is None else run(args.url, order))
        times = [statistics.median(ms for _, ms in done[1:]) for done in runs]
        same = len({str(rows) for done in runs for rows, _ in done if rows is not None}) <= 1
        ratio = max(times) / min(times)
        passed &= same and ratio <= 2
        print(
            f"{name:36}{times[0]:10.1f}{min(times):10.1f}{max(times):10.1f}{ratio:8.2f}{'' if same else '  WRONG'}",
            flush=True,
        )
    return 0 if passed else 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url", nargs="?", default="postgresql://cutline@127.0.0.1:5440/cutline")
    parser.add_argument("--orders", type=int, default=8, help="beside the written one")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    sys.exit(main(parser.parse_args()))
