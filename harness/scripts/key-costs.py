#!/usr/bin/env python3
"""Times each way of sending a join's keys, on a running local cluster that holds the explosion profile.

Usage: key-costs.py CLUSTER_DIR [REPEATS]. It needs psql, and Linux for the nodes' CPU time.
"""
import json
import os
import re
import statistics
import subprocess
import sys

QUERY = """SELECT s.category, count(*), sum(o.amount_cents) FROM orders o JOIN suppliers s ON o.domain = s.domain
    WHERE {} AND s.employees <= {} GROUP BY 1"""
# Employees are spread evenly from 1 to 4,999, so a bound on them picks a share of the suppliers.
SUPPLIERS = {
    "few orders": ("s.country = 'DE' AND s.rating >= 4", [3, 25, 75, 160, 500, 1200, 4999]),
    "many orders": ("s.country <> 'DE'", [14, 90, 650, 2800]),
}

with open(os.path.join(sys.argv[1], "cluster.json")) as file:
    nodes = json.load(file)["nodes"]
repeats = int(sys.argv[2]) if len(sys.argv) > 2 else 5


def cpu_millis():
    ticks = 0
    for node in nodes:
        with open(f"/proc/{node['pid']}/stat") as stat:
            ticks += sum(map(int, stat.read().split()[13:15]))
    return 1000 * ticks / os.sysconf("SC_CLK_TCK")


def run(way, query):
    """Gives the milliseconds, the nodes' CPU milliseconds and the plan of one run."""
    command = ["psql", f"postgresql://cutline@{nodes[-1]['sql']}/cutline", "-At", "-c", "SET cutline.cache = off",
               "-c", f"SET cutline.dynamic_filter_mode = {way}", "-c", "\\timing on", "-c", "EXPLAIN ANALYZE " + query]
    before = cpu_millis()
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return float(re.search(r"Time: ([\d.]+)", output)[1]), cpu_millis() - before, output


def total(pattern, plan):
    """Adds up a figure over the shares of a divided join."""
    return "{:,}".format(sum(int(number.replace(",", "")) for number in re.findall(pattern, plan)))


print("| suppliers | keys | orders visited | exact, ms (CPU) | filter, ms (CPU) | auto chose | load |")
print("| --- | --- | --- | --- | --- | --- | --- |")
for name, (condition, bounds) in SUPPLIERS.items():
    for bound in bounds:
        query = QUERY.format(condition, bound)
        chosen = run("auto", query)[2]
        runs = {"exact": [], "filter": []}
        for _ in range(repeats):
            for way, results in runs.items():
                results.append(run(way, query))
        plan = runs["exact"][0][2]
        cells = [name, total(r"keys=([\d,]+)", plan), total(r"Keys: .*\n.*visited=([\d,]+),", plan)]
        for results in runs.values():
            cells.append("%.0f (%.0f)" % tuple(statistics.median(result[i] for result in results) for i in (0, 1)))
        cells += ["filter" if "in a filter of" in chosen else "exact", "%.0f" % os.getloadavg()[0]]
        print("| " + " | ".join(cells) + " |", flush=True)
