"""A node that has suppliers is killed and started again, beside joins and writes. The joins of other nodes must not stall (903).

Three of five nodes have a real node's share of the suppliers, and all have orders. So two workers must ask other nodes for the
suppliers' changes. Each of the three returns in turn. Joins go through a summary's holder, as they do on more nodes.
It takes about 8 minutes on 8 quiet cores, and 3 GB of disk. LOADED keeps the data, as in scale_model.py.
"""

import csv
import time

from lib import say
from lib.scale_model import Model
from lib.verdict import end

PROFILE = '"full", 450_000L * orderShards, orderShards, 3_750_000, 4, 50_000, 1'
LAYOUT = ("--order-shards", 10, "--groups", "orders=5,suppliers=1,buyers=1")
OPTIONS = "-Dcutline.cores=2 -XX:ActiveProcessorCount=2 -Dtests.knob=summary_client.least_sets=1"
MIX = ("--query", "spend=25,top=15")
KILLED_AT, AWAY, SECONDS = 4, 6, 50
JOINS, STALL_MILLIS = 30, 800


def joins_after_return(model: Model, victim: int) -> list[tuple[float, float]]:
    """For each join that went to another node: how many seconds after the start it was planned, and how many milliseconds it took."""
    samples = f"{model.dir}/samples-{victim}.csv"
    load = ("--join-rate", JOINS, "--write-rate", 2000, "--connections", 100, "--warmup", 0, "--duration", SECONDS)
    begins = int(time.time()) + 6
    start = ("--start-at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(begins)))
    tool = model.run("--skip-load", *MIX, *load, *start, "--check-seconds", 0, "--samples", samples)
    time.sleep(begins + KILLED_AT - time.time())
    model.stop(victim)
    time.sleep(max(0, begins + KILLED_AT + AWAY - time.time()))
    model.start(victim)
    printed = model.finish(tool, SECONDS + 90)
    try:
        with open(samples) as lines:
            rows = [row for row in csv.DictReader(lines) if row["kind"] != "bulk" and int(row["node"]) != victim]
    except FileNotFoundError:
        end(f"could not stage: the benchmark failed: {printed[:600]}", 2)
    joins = [
        (float(row["planned_ms"]) / 1000 - KILLED_AT - AWAY, float(row["took_ms"] if row["ok"] == "true" else "inf"))
        for row in rows
    ]
    return [(second, took) for second, took in joins if second >= 0]


with Model("3g", OPTIONS, 5, PROFILE, LAYOUT) as c:
    for _ in range(10):
        share, p50 = c.mix(20, JOINS, *MIX)
        if share > 0.9 and p50 < 50:
            break
    else:
        end("could not stage: the joins are not answered promptly even before the trigger", 2)
    listed = c.call(0, "GET", "/_cat/shards/suppliers?format=json")[1]
    origins = [n for n, node in enumerate(c.nodes) if any(shard["node"] == node["name"] for shard in listed)]
    if len(origins) != 3:
        end(f"could not stage: the suppliers are on {len(origins)} nodes", 2)
    stalled = 0
    for origin in origins:
        after = joins_after_return(c, origin)
        times = sorted(took for _, took in after)
        late = [second for second, took in after if took > STALL_MILLIS]
        say(
            f"n{origin} returned: p50 {times[len(times) // 2]:.0f} ms, p99 {times[len(times) * 99 // 100]:.0f} ms,",
            f"at most {times[-1]:.0f} ms; {len(late)} of {len(times)} stalled",
            *([f"from {min(late):.0f} to {max(late):.0f} s after its start"] if late else []),
        )
        stalled += len(late)
        c.green()
        time.sleep(5)

if stalled:
    end(f"BUG: {stalled} joins on other nodes took over {STALL_MILLIS} ms while a node returned", 1)
end("ok", 0)
