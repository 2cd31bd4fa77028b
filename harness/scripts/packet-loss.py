#!/usr/bin/env python3
"""Makes the kernel drop a share of one node's packets, over and over, and reports how old cuts got each time.

The fault check imitates loss by holding bytes back, which is not how TCP recovers on a busy connection. Here each node has a
network namespace, and the victim is whichever leads the most shards. Needs root, iproute2 and nftables.

Usage: packet-loss.py CHECKOUT PERCENT TIMES [NODES]
"""

import collections
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

FAULT_SECONDS, PROMISED_MILLIS = 7, 5000

if "CUTLINE_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"CUTLINE_ISOLATED": "1"}
    )

cutline, percent, times = os.path.abspath(sys.argv[1]) + "/bin/cutline", int(sys.argv[2]), int(sys.argv[3])
nodes = range(int(sys.argv[4]) if len(sys.argv) > 4 else 3)
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
victim = None
ages: list = []


def sh(command: str) -> Any:
    subprocess.run(command, shell=True, check=True)


def host(node: int) -> str:
    return f"192.0.2.{10 + node}"


def call(node: int, method: str, path: str, body: Any = None) -> Any:
    data = body if body is None or isinstance(body, str) else json.dumps(body)
    request = urllib.request.Request(
        f"http://{host(node)}:9240{path}",
        data.encode() if data else None,
        {"Content-Type": "application/json"},
        method=method,
    )
    with direct.open(request, timeout=10) as reply:
        return json.load(reply)


def attempt(*request: Any) -> Any:
    try:
        return call(*request)
    except OSError:
        return None


def wait_for(condition: Any) -> Any:
    deadline = time.time() + 120
    while not condition():
        if time.time() > deadline:
            sys.exit("The cluster did not become healthy")
        time.sleep(0.3)


def sound_node() -> int:
    return random.choice([node for node in nodes if node != victim])


def keep_writing() -> None:
    while True:
        attempt(
            sound_node(),
            "POST",
            "/t/_bulk",
            "".join(
                f'{{"index":{{"_id":"{random.randrange(50000)}"}}}}\n{{"k":"{os.urandom(60).hex()}"}}\n'
                for _ in range(200)
            ),
        )
        time.sleep(0.3)


def keep_asking(node: int) -> None:
    while True:
        answer = node != victim and attempt(node, "POST", "/_sql", {"query": "SELECT count(*) FROM t"})
        if answer and node != victim:
            ages.append(answer["cut"]["age_ms"])
        time.sleep(0.1)


def start(node: int, folder: Any) -> Any:
    sh(f"""ip netns add n{node} && ip link add v{node} type veth peer eth0 netns n{node} && ip link set v{node} master switch up &&
           ip -n n{node} address add {host(node)}/24 dev eth0 && ip -n n{node} link set eth0 up && ip -n n{node} link set lo up""")
    seeds = ",".join(f"{host(seed)}:9440" for seed in range(3))
    command = f"ip netns exec n{node} {cutline} node --name n{node} --data {folder}/n{node} --bind {host(node)} --insecure --seeds {seeds}"
    return subprocess.Popen(
        command.split(),
        stdout=open(f"{folder}/n{node}.log", "w"),
        stderr=subprocess.STDOUT,
        env=os.environ | {"CUTLINE_HEAP": "1g"},
    )


def lose_packets() -> Any:
    """They are dropped where they arrive, so that the sender's TCP hears nothing of it."""
    global victim
    leads = collections.Counter(
        row["node"] for row in call(0, "GET", "/_cat/shards?format=json") if row["prirep"] == "p"
    )
    victim = int(leads.most_common(1)[0][0][1:])
    assembles = any(
        row["name"] == f"n{victim}" and str(row["cut_assembler"]).lower() == "true"
        for row in call(0, "GET", "/_cat/nodes?format=json")
    )
    others = [node for node in nodes if node != victim]
    ages.clear()
    began = time.strftime("%T", time.gmtime()) + f"{time.time() % 1:.1f}"[1:]
    for node in others:
        sh(
            f"ip netns exec n{node} nft 'add table loss; add chain loss in {{ type filter hook input priority 0; }}; "
            f"add rule loss in ip saddr {host(victim)} numgen random mod 100 < {percent} drop'"
        )
    time.sleep(FAULT_SECONDS)
    for node in others:
        sh(f"ip netns exec n{node} nft delete table loss")
    print(f"{began}  n{victim}{', the assembler' if assembles else '':16} oldest cut {max(ages):5} ms", flush=True)
    victim = None
    return max(ages)


def is_well() -> Any:
    ages.clear()
    time.sleep(2)
    return (
        ages
        and max(ages) < 1000
        and all((attempt(node, "GET", "/_cluster/health") or {}).get("status") == "green" for node in nodes)
    )


sh(
    "mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link add switch type bridge && ip address add 192.0.2.1/24 dev switch && ip link set switch up"
)
folder = tempfile.mkdtemp(prefix="packet-loss")
processes = [start(node, folder) for node in nodes]
try:
    wait_for(lambda: attempt(0, "GET", "/"))
    sh(f"{cutline} admin init --http {host(0)}:9240")
    wait_for(lambda: len(attempt(0, "GET", "/_cat/nodes?format=json") or []) == len(nodes))
    call(
        0,
        "PUT",
        "/t",
        {
            "settings": {"number_of_shards": 12, "number_of_groups": 6},
            "mappings": {"properties": {"k": {"type": "keyword"}}},
        },
    )
    for work, arguments in [(keep_writing, ())] * 4 + [(keep_asking, (node,)) for node in nodes]:
        threading.Thread(target=work, args=arguments, daemon=True).start()
    time.sleep(20)
    oldest = []
    for _ in range(times):
        wait_for(is_well)
        oldest.append(lose_packets())
    oldest.sort()
    print(
        f"RESULT median {oldest[times // 2]} ms, worst {oldest[-1]} ms, {sum(age > PROMISED_MILLIS for age in oldest)} of {times} over {PROMISED_MILLIS}"
    )
finally:
    for node, process in zip(nodes, processes, strict=False):
        process.kill()
        process.wait()
        shutil.rmtree(f"{folder}/n{node}", ignore_errors=True)
    print(f"The nodes' logs are in {folder}")
