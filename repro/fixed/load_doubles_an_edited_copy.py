"""O13, docs/guides/loading.md: `load` duplicates no row, and "an edited copy of a loaded file is refused, unless you give --append".

Each of these edited copies is loaded on top of the first edition, with exit code 0, so its orders count twice.
A case is fine if no order is there twice, as when the copy is refused. With the argument `control` the edit is one cell of a fully loaded file.
"""

import os
import subprocess
import sys
import time
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say

control = "control" in sys.argv
PATH = f"{SCRATCH}/orders-{PORT}.csv"
bugs: list[Any] = []


def table(count: Any) -> Any:
    return "order_no,domain,amount\n" + "".join(
        f"{i},supplier{i % 50}.example,{i % 90 + 10}.50\n" for i in range(count)
    )


def start(index: str, text: str) -> Any:
    with open(PATH, "w") as f:
        f.write(text)
    return subprocess.Popen(
        [f"{PRODUCT}/bin/cutline", "load", "--http", c.nodes[0]["http"], "--shards", "1", index, PATH],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def count(index: str) -> Any:
    status, reply = c.call(0, "GET", f"/{index}/_count")
    return reply["count"] if status == 200 else 0


def one_cell(text: str) -> Any:
    return text.replace("supplier7.example", "corrected.example", 1)


def case(index: str, what: str, first: Any, second: Any, stop_early: Any = False) -> None:
    loading = start(index, first)
    if stop_early and not control:
        while loading.poll() is None and not count(index):
            time.sleep(0.02)
        loading.terminate()
    loading.wait()
    time.sleep(1)
    before = count(index)
    if not before:
        print("the first load did nothing")
        sys.exit(2)
    code = start(index, one_cell(first) if control else second).wait()
    twice = c.sql(0, f"SELECT count(*) - count(DISTINCT order_no) FROM {index}", freshness="latest")[1]["rows"][0][0]
    say(
        "BAD " if twice else "fine",
        f"{what}: {before} rows were there, the second load exited with {code}, and {twice} orders are there twice",
    )
    if twice:
        bugs.append(index)


with Cluster(1, "1g") as c:
    case(
        "stopped",
        "a load is stopped, one cell is corrected, and it is run again",
        table(300_000),
        one_cell(table(300_000)),
        stop_early=True,
    )
    case("grown", "rows have been added at the end", table(1000), table(4000))
    case(
        "resaved", "a spreadsheet has saved 10.50 as 10.5", table(1000), one_cell(table(1000)).replace(".50\n", ".5\n")
    )
    case(
        "widened",
        "a column has been added",
        table(1000),
        table(1000).replace("0\n", "0,EUR\n").replace("amount\n", "amount,currency\n"),
    )
os.remove(PATH)
print("BUG: rows count twice: " + ", ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
