#!/usr/bin/env python3
"""Times the 2,000,000-key join on a fresh local cluster: cold, warm, six at once and as an export, always beside writes.

Run it from the root of the checkout to be timed. Usage: explosion.py FOLDER NODE_CORES CLIENT_CORES [HEAP]
"""
import json
import pathlib
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

FOLDER, NODE_CORES, CLIENT_CORES = sys.argv[1:4]
HEAP = sys.argv[4] if len(sys.argv) > 4 else "2g"
JOIN = "FROM orders o JOIN suppliers s ON o.domain = s.domain WHERE "
GERMAN = "s.country = 'DE' AND s.rating >= 4"
BUSY = "s.country <> 'DE' AND s.verified"
AGGREGATE = f"SELECT s.category, count(*), sum(o.amount_cents) {JOIN}{GERMAN} GROUP BY 1"
VARIANTS = {
    "by a column of the orders": f"SELECT o.status, count(*), avg(s.employees) {JOIN}{GERMAN} GROUP BY 1",
    "anti join": f"SELECT count(*) FROM suppliers s WHERE {GERMAN} AND NOT EXISTS (SELECT 1 FROM orders o WHERE o.domain = s.domain)",
    "semi join": f"SELECT count(*) FROM suppliers s WHERE {GERMAN} AND EXISTS (SELECT 1 FROM orders o WHERE o.domain = s.domain)",
    "IN": f"SELECT count(*), sum(o.amount_cents) FROM orders o WHERE o.domain IN (SELECT s.domain FROM suppliers s WHERE {GERMAN})",
    "all the suppliers kept": f"SELECT s.category, count(*), count(o.amount_cents), sum(o.amount_cents) FROM suppliers s LEFT JOIN orders o ON o.domain = s.domain WHERE {GERMAN} GROUP BY 1",
    "all the orders kept": f"SELECT s.category, count(*), sum(o.amount_cents) FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain AND {GERMAN} GROUP BY 1",
    "top 20 by a sum": f"SELECT s.domain, sum(o.amount_cents) {JOIN}{GERMAN} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
    "distinct keys": f"SELECT count(DISTINCT s.domain) {JOIN}{GERMAN}",
    "9 million matches": f"SELECT s.category, count(*), sum(o.amount_cents) {JOIN}{BUSY} GROUP BY 1",
}
LIGHT = "buyer=100,search=50"


def run(cores, *command):
    done = subprocess.run(["taskset", "-c", cores, *command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode:
        sys.exit(done.stdout[-1500:])
    return done.stdout


def bench(*options):
    return run(CLIENT_CORES, "bin/cutline", "bench", "--cluster", FOLDER, "--json", f"{FOLDER}/bench.json", *options)


def traffic(mix, rate, warmup, duration, check_seconds=0):
    report = bench("--skip-load", "--query", mix, "--join-rate", str(rate), "--warmup", str(warmup),
                   "--duration", str(duration), "--check-seconds", str(check_seconds), "--connections", "100")
    lines = [line.split() for line in report.splitlines()]
    kinds = [f"{w[0]} {w[1]} {w[2]}/{w[3]}/{w[5]}" for w in lines if w and w[0] in ("buyer", "search", "aggregate", "export")]
    return "; ".join(kinds + [w for w in lines[-1] if w.startswith(("writes_per", "peak_rss", "failed", "checked"))])


def ask(sql, node=0):
    """Gives the milliseconds and the answer."""
    body = json.dumps({"query": sql, "cache": False}).encode()
    start = time.monotonic()
    request = urllib.request.Request(f"http://{nodes[node]['http']}/_sql", body, {"Content-Type": "application/json"})
    answer = json.load(urllib.request.urlopen(request))
    return round(1000 * (time.monotonic() - start)), answer


def beside(seconds, mix, rate, work):
    """Starts the work once the writes have begun."""
    background = pool.submit(traffic, mix, rate, 0, seconds)
    first = highest_seq_no()
    while highest_seq_no() == first and not background.done():
        time.sleep(0.2)
    work()
    return background.result()


def highest_seq_no():
    """Of the writes to the orders. It reads no column, so the nodes stay cold."""
    body = json.dumps({"query": "SELECT 1 FROM orders LIMIT 0", "explain_cut": True}).encode()
    request = urllib.request.Request(f"http://{nodes[0]['http']}/_sql", body, {"Content-Type": "application/json"})
    return sum(json.load(urllib.request.urlopen(request))["cut"]["seq_no"]["orders"])


def cold_and_variants():
    millis, answer = ask(AGGREGATE)
    print("first aggregate", millis, "visited", answer["stats"]["docs_visited"]["orders"],
          "for", sum(row[1] for row in answer["rows"]))
    for name, sql in {"next": AGGREGATE, **VARIANTS}.items():
        print(name, *(ask(sql, node)[0] for node in range(3)))


def six_at_once():
    rounds = []
    for _ in range(4):
        start = time.monotonic()
        rounds.append(max(millis for millis, _ in pool.map(lambda node: ask(AGGREGATE, node), range(6))))
        time.sleep(max(0, start + 4 - time.monotonic()))
    print("six at once, the slowest of each round", *rounds)


def exports():
    jars = pathlib.Path("build", pathlib.Path("build/harness.last").read_text().strip(), "*")
    host, sql_port = nodes[0]["sql"].split(":")
    script = pathlib.Path(__file__).with_name("ExportRate.java")
    for repeats, condition in (("3", GERMAN), ("1", BUSY)):
        lines = run(CLIENT_CORES, "java", "-cp", jars, script, host, sql_port, nodes[0]["http"].split(":")[1], repeats, condition)
        words = [line.replace(",", "").replace(";", "").split() for line in lines.splitlines()]
        print("export of", words[0][1], "first/last", *(f"{w[0]} {w[6]}/{w[11]}" for w in words))


pool = ThreadPoolExecutor(8)
run(NODE_CORES, "bin/cutline", "cluster", "start", "--nodes", "6", "--dir", FOLDER, "--heap", HEAP)
try:
    nodes = json.loads(pathlib.Path(FOLDER, "cluster.json").read_text())["nodes"]
    bench("--profile", "explosion", "--replicas", "0", "--seed", "1", "--load-only")
    print("Times in ms. A query of the benchmark has its count, then p50/p99/max.")
    beside(24, LIGHT, 0, cold_and_variants)
    print("mix:", traffic(LIGHT + ",aggregate=3", 50, 6, 20))
    print("beside them:", beside(16, LIGHT, 50, six_at_once))
    beside(18, LIGHT, 0, exports)
    print("checked:", traffic("buyer=2,search=2,aggregate=1,export=1", 2, 0, 5, check_seconds=5))
finally:
    run(NODE_CORES, "bin/cutline", "cluster", "stop", "--dir", FOLDER)
