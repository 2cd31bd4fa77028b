"""GET is real-time (W7), numbers are not used twice (W6), and if_seq_no is honoured (W4). An index without replicas gets an old disk back. The cluster
knows that it has lost writes, and SQL says so. But health is green, GET gives the old version, and a condition on a lost version matches another one."""

import os
import shutil
import sys
import time

from lib import Cluster, brief, say

with Cluster(4, "400m") as c:
    c.create("t", 4, {"k": "keyword"}, replicas=0)
    c.green()
    held = {int(r["shard"]) for r in c.call(0, "GET", "/_cat/shards?format=json")[1] if r["node"] == "n3"}
    doc = next(
        f"/t/_doc/{id}" for id in range(100) if c.call(0, "PUT", f"/t/_doc/{id}", {"k": "old"})[1].get("_shard") in held
    )
    c.stop(3)
    shutil.copytree(c.nodes[3]["data"], f"{c.dir}/old")
    c.start(3)
    c.green()
    mine = c.call(0, "PUT", doc + "?refresh=wait_for", {"k": "mine"})[1]
    time.sleep(1)
    c.stop(3)
    shutil.rmtree(c.nodes[3]["data"])
    os.rename(f"{c.dir}/old", c.nodes[3]["data"])
    c.start(3)
    until = time.time() + 60
    while "has lost writes" not in str(reply := c.sql(0, "SELECT count(*) FROM t")):
        if time.time() > until:
            print("could not stage: the loss was not noticed")
            sys.exit(2)
        time.sleep(0.5)
    say("SQL:", brief(reply))
    health, read = c.call(0, "GET", "/_cluster/health")[1]["status"], c.call(0, "GET", doc, timeout=25)
    other = c.call(0, "PUT", doc, {"k": "another client's"}, timeout=25)
    swap = c.call(
        0,
        "PUT",
        f"{doc}?if_seq_no={mine['_seq_no']}&if_primary_term={mine['_primary_term']}",
        {"k": "mine again"},
        timeout=25,
    )
    for what, reply in (
        ("my write", (200, mine)),
        ("GET", read),
        ("another client's write", other),
        ("my conditional write", swap),
    ):
        say(f"{what}:", brief(reply))
wrong = [
    text
    for text, shown in {
        "health is green": health == "green",
        "GET gives an older version": read[0] == 200 and read[1]["_source"]["k"] != "mine",
        "if_seq_no let a write replace a version that it had not seen": other[0] == swap[0] == 200,
    }.items()
    if shown
]
if wrong:
    print("BUG: the loss is known, and yet", "; ".join(wrong))
    sys.exit(1)
print("ok")
