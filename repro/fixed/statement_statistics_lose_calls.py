"""From five nodes on, pg_stat_statements leaves out shapes that the nodes have kept, and so adds up too few calls, with no sign of it.

Each of five nodes runs the same 950 shapes once, which is within the 1,000 that a node keeps. Each shape must show five calls.
With the argument `control` there are 700 shapes.
"""

import sys
from typing import Any

from lib import Cluster, Pg, say, spawn
from lib.verdict import end

SHAPES = 700 if "control" in sys.argv else 950

with Cluster(5, heap="300m") as cluster:
    errors: list[Any] = []

    def run_all(n: int) -> None:
        session = Pg(cluster, n)
        errors.extend(rows for i in range(SHAPES) if isinstance(rows := session.query(f"SELECT 1 AS shape_{i}"), str))

    for thread in [spawn(run_all, n) for n in range(5)]:
        thread.join()
    rows = Pg(cluster, 0).query(
        "SELECT count(*), sum(calls), count(*) FILTER (WHERE calls <> 5) FROM pg_stat_statements WHERE query LIKE '%as shape%'"
    )
    silent = Pg(cluster, 0).query("SELECT query FROM pg_stat_statements WHERE calls IS NULL")

say("shapes, calls, and shapes with another count than five:", rows, "and notes:", silent)
if errors or isinstance(rows, str) or any("does not answer" in str(note) for note in silent):
    end(f"could not stage: {errors[:1]}", 2)
if int(rows[0][1]) != 5 * SHAPES and not silent:
    end(f"BUG: pg_stat_statements has {rows[0][1]} of {5 * SHAPES} calls", 1)
end("ok", 0)
