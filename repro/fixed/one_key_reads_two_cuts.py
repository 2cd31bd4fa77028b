"""Statements with one cut key must read one cut while their window lasts (bug 520). Each case uses many keys, so that any node keeps some.

pool: the connection has read a newer cut meanwhile. stale: the key's cut is older than max_staleness.
pause: a node wakes with old proposals in its sockets. cut-off: a node opens windows while it reaches no peer.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, Pg, say
from lib.links import Links
from lib.verdict import end, must

READ, KEYS = "SELECT n FROM t", 12
cases = sys.argv[1:] or ["pool", "stale", "pause", "cut-off"]
faults: list[str] = []
links = Links(3)


def write(n: int) -> None:
    must(f"write {n}", c.call(0, "PUT", "/t/_doc/only?refresh=wait_for", {"n": n}))


def read(node: int, key: str, settings: str = "") -> str:
    connection = Pg(c, node)
    connection.query(f"SET cutline.cut_key = '{key}'; SET statement_timeout = '20s'; {settings}")
    rows = connection.query(READ)
    return (
        rows
        if isinstance(rows, str)
        else str(connection.query("SHOW cutline.last_cut")[0][0].split(",")[0]) + str(rows)
    )


def read_all(node: int, prefix: str, settings: str = "") -> list[str]:
    with ThreadPoolExecutor(KEYS) as pool:
        return list(pool.map(lambda key: read(node, f"{prefix}{key}", settings), range(KEYS)))


def expect(case: str, holds: bool, seen: object) -> None:
    say(case, seen)
    if not holds:
        faults.append(case)


with Cluster(3, "400m") as c:
    c.create("t", 1, {"n": "long"})
    c.call(0, "PUT", "/t/_doc/only?refresh=wait_for", {"n": 0})
    long_window = "SET cutline.cut_window = '25s'"
    while read(0, "warm", long_window).startswith("ERROR"):
        time.sleep(0.5)
    if "pool" in cases:
        pooled = Pg(c, 1)
        pooled.query(long_window)
        first = pooled.query(READ + " /* cutline.cut_key='pool' */")
        write(1)
        pooled.query(READ)
        again = pooled.query(READ + " /* cutline.cut_key='pool' */")
        expect("pool", again == first, again)
    if "stale" in cases:
        read(0, "stale", long_window)
        time.sleep(4)
        old = read(1, "stale", "SET cutline.max_staleness = '3s'")
        expect("stale", "max_staleness" in old, old)
    if "pause" in cases:
        c.signal(2, "STOP")
        read_all(0, "pause", "SET cutline.cut_window = '2s'")
        time.sleep(8)
        write(2)
        c.signal(2, "CONT")
        c.green()
        time.sleep(0.3)
        firsts = read_all(0, "pause", "SET cutline.freshness = latest")
        expect("pause", all(each.endswith("[['2']]") for each in firsts), firsts)
    if "cut-off" in cases:
        c.green()
        links.split([2], [0, 1])
        with ThreadPoolExecutor(1) as beside:
            alone = beside.submit(read_all, 2, "split", long_window)
            time.sleep(1.5)
            others = read_all(0, "split", long_window)
            links.heal()
            pairs = list(zip(alone.result(), others, strict=True))
        c.green()
        pairs += zip(read_all(1, "split", long_window), others, strict=True)
        expect("cut-off", all("ERROR" not in b and (a == b or "ERROR" in a) for a, b in pairs), pairs)

if faults:
    end(f"BUG: {', '.join(faults)}", 1)
end("ok", 0)
