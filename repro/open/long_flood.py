"""Promise 9, for long enough that flushes, checkpoints and merges are all paid for.

A few clients that each wait for their answer find the highest lasting rate of rewrites. Then four times that is
offered. Nine tenths of it must be served, with no stall over 2 s, and 99% answered or refused within 4 s.
See capacity.py for what follows. The arguments are the seconds of the two phases.
"""

import http.client
import itertools
import json
import random
import sys
import time

from lib import Cluster, spawn
from lib.capacity import Served, judge
from lib.verdict import end

BULK, BULKS, FEW_CLIENTS, MANY_CLIENTS = 500, 2000, 24, 600
LASTING_SECONDS, FLOOD_SECONDS = (int(word) for word in sys.argv[1:] or ("120", "120"))
HEADERS = {"Content-Type": "application/x-ndjson"}


def bulk(number: int) -> bytes:
    lines: list[object] = []
    for key in range(number * BULK, (number + 1) * BULK):
        note = " ".join(f"w{random.randrange(5000)}" for _ in range(5))
        lines += [{"index": {"_id": str(key)}}, {"k": key, "owner": f"o{random.randrange(50_000)}", "note": note}]
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def offer(addresses: list[str], clients: int, gap: float, seconds: int) -> tuple[list[float], int]:
    """Each client begins a bulk every `gap` seconds, or as soon as it can. Gives the times of saves, and the refusals."""
    began = time.monotonic()
    saved: list[float] = []
    refused: list[float] = []

    def send(client: int) -> None:
        connection = http.client.HTTPConnection(addresses[client % len(addresses)], timeout=30)
        for turn in itertools.count():
            time.sleep(max(0, began + gap * (turn + client / clients) - time.monotonic()))
            if time.monotonic() > began + seconds:
                return
            sent = time.monotonic()
            try:
                connection.request("POST", "/flood/_bulk", random.choice(bodies), HEADERS)
                reply = connection.getresponse()
                text = reply.read()
            except (OSError, http.client.HTTPException) as error:
                failures.append(repr(error))
                connection.close()
                continue
            waits.append(time.monotonic() - sent)
            if reply.status == 200 and b'"errors":false' in text[:50]:
                saved.append(time.monotonic() - began)
            elif reply.status == 429 or (reply.status == 200 and b'"status":5' not in text):
                refused.append(time.monotonic() - began)
            else:
                failures.append(repr(text[:300]))

    for thread in [spawn(send, client) for client in range(clients)]:
        thread.join()
    return sorted(at for at in saved if at < seconds), len(refused)


def measure() -> float:
    """Only the first time must it wait for flushes and merges to come due. More clients share more log entries."""
    clients, skipped = (2 * FEW_CLIENTS, 5) if waits else (FEW_CLIENTS, LASTING_SECONDS // 2)
    calm, _ = offer(nodes, clients, 0, skipped + LASTING_SECONDS // 2)
    if failures:
        end(f"BUG: {len(failures)} bulks failed outside the flood: {failures[0]}", 1)
    return sum(at > skipped for at in calm) / (LASTING_SECONDS // 2)


def flood(lasting: float) -> list[Served]:
    waits.clear()
    saved, refusals = offer(nodes, MANY_CLIENTS, MANY_CLIENTS / (4 * lasting), FLOOD_SECONDS)
    stall = max(later - earlier for earlier, later in itertools.pairwise([0, *saved, FLOOD_SECONDS]))
    offered = (len(saved) + refusals) / FLOOD_SECONDS / lasting
    wait = sorted(waits)[len(waits) * 99 // 100]
    text = f"offered {offered:.1f} times that, stall {stall:.1f} s, p99 {wait:.1f} s, failures {failures[:1]}"
    return [Served(len(saved) / FLOOD_SECONDS, stall <= 2 and wait <= 4 and not failures, text)]


waits: list[float] = []
bodies = [bulk(number) for number in range(BULKS)]
failures: list[str] = []
with Cluster(3, "2g") as cluster:
    cluster.create("flood", 12, {"k": "long", "owner": "keyword", "note": "text"})
    cluster.green()
    nodes = [node["http"] for node in cluster.nodes]
    judge(measure, flood, 0.9)
