"""Measures what writes cost when several nodes take the same documents: hot_documents.py KEYS [DOCUMENTS PER BULK [BULKS A SECOND [NODES]]].
KEYS is `new` (no id twice), `uniform` (60,000 ids), `zipf` (the same, with an exponent of 1) or `one`. It prints the nodes' CPU for each
document, the share of requests to leaders that were sent back, and the bulks' latencies. Each document must end as its last version says."""

import http.client
import itertools
import json
import os
import random
import sys
import threading
import time

from lib import Cluster
from lib.verdict import end

IDS = 60_000
WARM_SECONDS, SECONDS = 25, 15
CONNECTIONS = 96

keys = sys.argv[1]
size, rate, nodes = (int(given or usual) for given, usual in itertools.zip_longest(sys.argv[2:], (100, 100, 3)))
weights = list(itertools.accumulate(1 / rank for rank in range(1, IDS + 1)))
turns = itertools.count()
latencies: list[float] = []
newest: dict[str, tuple[int, int]] = {}
refused: list[int] = []
lock = threading.Lock()


def ids_of(turn: int) -> list[int]:
    if keys == "new":
        return list(range(turn * size, (turn + 1) * size))
    if keys == "one":
        return [0] * size
    return random.Random(turn).choices(range(IDS), cum_weights=weights if keys == "zipf" else None, k=size)


def write(address: str, began: float) -> None:
    connection = http.client.HTTPConnection(address)
    while (turn := next(turns)) < rate * (WARM_SECONDS + SECONDS):
        body = "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":{turn}}}\n' for i in ids_of(turn))
        due = began + turn / rate
        time.sleep(max(0, due - time.time()))
        connection.request("POST", "/t/_bulk", body, {"Content-Type": "application/json"})
        reply = connection.getresponse().read()
        took = time.time() - due
        items = [item["index"] for item in json.loads(reply)["items"]]
        with lock:
            for item in items:
                if item["status"] < 300:
                    newest[item["_id"]] = max(newest.get(item["_id"], (0, 0)), (item["_version"], turn))
            if turn >= rate * WARM_SECONDS:
                latencies.append(took)
                refused.extend(item["status"] for item in items if item["status"] >= 300)


def totals(c: Cluster) -> list[float]:
    """Seconds of CPU, requests to leaders, and those that were sent back."""
    ticks = 0
    for node in c.nodes:
        with open(f"/proc/{node['pid']}/stat") as stat:
            ticks += sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))
    counts = (sum(c.metric(n, f"cutline_leader_calls_{what}") for n in range(nodes)) for what in ("done", "sent_back"))
    return [ticks / os.sysconf("SC_CLK_TCK"), *counts]


with Cluster(nodes, "1g") as c:
    c.create("t", 6, {"k": "long"})
    c.green()
    began = time.time() + 1
    threads = [threading.Thread(target=write, args=(c.nodes[i % nodes]["http"], began)) for i in range(CONNECTIONS)]
    for thread in threads:
        thread.start()
    time.sleep(began + WARM_SECONDS - time.time())
    before = totals(c)
    for thread in threads:
        thread.join()
    cpu, calls, sent_back = (after - earlier for after, earlier in zip(totals(c), before, strict=True))
    sample = sorted(newest, key=int)[:300]
    wrong = [i for i in sample if c.call(0, "GET", f"/t/_doc/{i}")[1]["_source"]["k"] != newest[i][1]]

latencies.sort()
median, p99 = (1000 * latencies[int(share * len(latencies))] for share in (0.5, 0.99))
print(
    f"{keys} x{size}: {1e6 * cpu / (size * len(latencies)):.1f} us a document; {100 * sent_back / max(1, calls):.1f}% sent back; "
    f"median {median:.1f} ms, p99 {p99:.1f} ms; {len(refused)} refused"
)
if wrong:
    end(f"BUG: {len(wrong)} documents are not as their last version left them", 1)
end("ok", 0)
