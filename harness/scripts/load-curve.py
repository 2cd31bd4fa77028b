#!/usr/bin/env python3
"""Times `standard` on a fresh local cluster at rising rates of joins, beside the writes, and prints a line of CSV for each.

The nodes come from CHECKOUT and the generator from this checkout, so that any commit can be timed by the same client. Rate 0 is
the writes alone. Beyond capacity queries are refused, so the latencies are those of the answers, and the failures are counted.

Usage: load-curve.py CHECKOUT NODE_CORES CLIENT_CORES SEED RATE...
"""
import json
import pathlib
import re
import subprocess
import sys
import tempfile

CHECKOUT, NODE_CORES, CLIENT_CORES, SEED, *RATES = sys.argv[1:]
NODES = pathlib.Path(CHECKOUT, "bin/cutline")
CLIENT = pathlib.Path(__file__).resolve().parents[2] / "bin/cutline"


def run(cores, *command):
    done = subprocess.run(["taskset", "-c", cores, *map(str, command)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        sys.exit(done.stdout[-1500:])
    return done.stdout


def step(folder, number, rate):
    timing = ["--warmup", 20, "--duration", 15] if number == 0 else ["--skip-load", "--warmup", 5, "--duration", 15]
    connections = 900 if int(rate) <= 1500 else 4000  # So that queries wait in the nodes, and not in the generator.
    text = run(CLIENT_CORES, CLIENT, "bench", "--cluster", folder, "--profile", "standard", "--seed", int(SEED) + 1000 * number,
               "--join-rate", rate, "--connections", connections, "--check-seconds", 2, "--json", f"{folder}/report.json", *timing)
    report = json.loads(pathlib.Path(folder, "report.json").read_text())
    timed, cost = report["timed"], report["cost"]
    whole = [timed["joins_per_second"], timed["writes_per_second"], timed["bulks"]["p99"], timed["cut_age"]["p99"], cost["peak_rss_mb"]]
    answered = timed["shedding"]["answered"]
    tenths = [answered["p50"], answered["p99"], answered["p999"], cost["cores"]]
    leads_lost = re.search(r"Leads that running nodes have lost: (\d+)", text)  # Older nodes do not count them.
    print(rate, *(f"{float(figure):.1f}" for figure in tenths), *(f"{float(figure):.0f}" for figure in whole),
          timed["failed_joins"], re.search(r"checked=(\S+)", text)[1], leads_lost[1] if leads_lost else "", sep=",", flush=True)
    if number == 0:
        print("#", *(f"{name.lower()} {float(times['p50']):.1f}/{float(times['p99']):.0f}" for name, times in timed["by_query"].items()))


print("offered,p50,p99,p999,cores,joins,writes,bulk_p99,cut_age_p99,rss_mb,failed,checked,leads_lost")
with tempfile.TemporaryDirectory() as scratch:
    run(NODE_CORES, NODES, "cluster", "start", "--nodes", 6, "--dir", scratch)
    try:
        for number, rate in enumerate(RATES):
            step(scratch, number, rate)
    finally:
        run(NODE_CORES, NODES, "cluster", "stop", "--dir", scratch)
