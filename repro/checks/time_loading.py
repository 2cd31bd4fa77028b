"""Times the loading of one shard into one node, its replay after a crash, and the rebuilding of a wiped replica.

The argument is a file of orders, as `OneShardsWrites orders 8333333 0` prints them (docs/performance.md).
"""

import itertools
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

from lib import Cluster

BULK, SENDERS, QUIET_CORES = 5000, 6, 0.5
FIELDS = {
    "domain": "keyword",
    "buyer_id": "long",
    "status": "keyword",
    "amount_cents": "long",
    "created_at": "date",
    "description": "text",
}


def read_bulks(path: Path) -> list[bytes]:
    with path.open("rb") as lines:
        items = (b'{"index":{"_id":"' + line.replace(b"\t", b'"}}\n') for line in lines if b"\t" in line)
        return list(iter(lambda: b"".join(itertools.islice(items, BULK)), b""))


def save(body: bytes) -> None:
    connection = HTTPConnection(cluster.nodes[holder]["http"], timeout=60)
    while True:
        connection.request("POST", "/orders/_bulk", body, {"Content-Type": "application/x-ndjson"})
        reply = connection.getresponse()
        text = reply.read()
        if b'"errors":false' in text[:50]:
            connection.close()
            return
        assert reply.status == 429 or b'"status":429' in text, text[:300]
        time.sleep(0.1)


def cpu_seconds() -> float:
    fields = Path(f"/proc/{cluster.nodes[holder]['pid']}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def await_merges() -> None:
    before = 0.0
    while cpu_seconds() - before > QUIET_CORES:
        before = cpu_seconds()
        time.sleep(1)


def seconds_to_green(node: int) -> float:
    start = time.monotonic()
    cluster.start(node)
    cluster.green(node)
    seconds = time.monotonic() - start
    assert cluster.call(node, "GET", "/orders/_count")[1]["count"] == documents
    return seconds


bulks = read_bulks(Path(sys.argv[1]))
documents = sum(body.count(b"\n") for body in bulks) // 2
with Cluster(3, "4g") as cluster:
    cluster.create("orders", 1, FIELDS, replicas=0)
    cluster.green()
    names = [node["name"] for node in cluster.nodes]
    holder = names.index(cluster.call(0, "GET", "/_cat/shards/orders?format=json")[1][0]["node"])
    began, cpu_before = time.monotonic(), cpu_seconds()
    with ThreadPoolExecutor(SENDERS) as senders:
        list(senders.map(save, bulks))
    load_s = time.monotonic() - began
    await_merges()
    per_core = documents / (cpu_seconds() - cpu_before)

    cluster.stop(holder)
    replay_s = seconds_to_green(holder)

    assert cluster.call(holder, "PUT", "/orders/_settings", {"number_of_replicas": 2})[0] == 200
    cluster.green(holder)
    wiped = (holder + 1) % len(names)
    cluster.stop(wiped)
    shutil.rmtree(cluster.nodes[wiped]["data"])
    wiped_s = seconds_to_green(wiped)
print(f"RESULT {documents=} {load_s=:.1f} {per_core=:.0f} {replay_s=:.1f} {wiped_s=:.1f}")
