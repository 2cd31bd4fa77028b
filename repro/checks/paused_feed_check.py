"""Followers of the feed pause until tombstones have really expired, while nodes lose power and disks (F1 to F4, F6, W8, W15, R2).

    paused_feed_check.py [SEED]

The nodes' clocks all run five times as fast, and the pauses are by those clocks. A named follower must always go on, and an unnamed one within 10 minutes.
Any follower that goes on must end with the index's rows. Needs root, as promise_check.py does.
"""

import collections
import json
import random
import sys
import time
from typing import Any

from lib.clocks import Clocks
from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end, must

enter()
lot = random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)
lab = Lab(3, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="paused-feed")
clocks, RATE = Clocks(lab), 5
lab.found()
for index in ("f", "g", "named", "unnamed"):
    must(index, lab.create(index, 2 if index in "fg" else 1, {"n": "long"}))
counts: collections.Counter[str] = collections.Counter()
broken: list[str] = []
running = True


def wrong(what: str, *evidence: object) -> None:
    broken.append(what)
    say("WRONG", what, *(str(each)[:400] for each in evidence))


def persist(method: str, path: str, body: Any = None) -> tuple[int, Any]:
    while not 0 < (reply := lab.call(random.choice(lab.nodes), method, path, body, 25))[0] < 429:
        time.sleep(0.3)
    return reply


def write() -> None:
    n = 0
    while running:
        lines: list[Any] = []
        first = n + 1
        for n in range(first, first + 50):
            lines += [
                {"index": {"_id": str(n)}},
                {"n": n, "pad": random.randbytes(200).hex()},
                {"delete": {"_id": str(max(0, n - 3000))}},
            ]
        lines += [
            line for index in ("named", "unnamed") for line in ({"index": {"_index": index, "_id": "tick"}}, {"n": n})
        ]
        for index in "fg":
            items = persist("POST", f"/{index}/_bulk", "".join(json.dumps(line) + "\n" for line in lines))[1]["items"]
            counts["writes"] += sum(next(iter(item.values()))["status"] < 300 for item in items)
        time.sleep(0.1)


def follow(path: str, pause: int, is_first_copy_cut_short: bool) -> None:
    copy: dict[str, int] = {}
    position = None
    for leg in range(2):
        while True:
            size = 500 if is_first_copy_cut_short and leg == 0 else 20_000
            status, page = persist("POST", path, {"size": size} | ({"after": position} if position else {}))
            if status != 200:
                say(path, pause, "got", status)
                if status != 409 or path.count("/") == 3 or pause < 600:
                    wrong("F4 a position ended early", path, pause, page)
                return
            for change in page["changes"]:
                copy.pop(change["_id"], None)
                if not change.get("deleted"):
                    copy[change["_id"]] = change["_source"]["n"]
            position = page["position"]
            counts["pages"] += 1
            if size == 500:
                break
            if page["whole"]:
                status, reply = persist(
                    "POST", "/_sql", {"query": f"SELECT _id, n FROM {path[1]}", "cut": page["cut"]["id"]}
                )
                if status == 200:
                    counts["whole copies"] += 1
                    if dict(map(tuple, reply["rows"])) != copy:
                        wrong("F1/F3 a whole copy differs", path, pause, len(copy), len(reply["rows"]))
                    break
        time.sleep(pause * (leg == 0) / RATE)
    say(path, pause, "went on")


spawn(write)
persist("POST", "/named/_changes/slow", {})
for index in ("f", "named", "unnamed"):
    for name in "abc":
        persist("DELETE", f"/{index}/_doc/{name}?version=9&version_type=external")
time.sleep(12)
for clock in clocks.values():
    clock.run_at(RATE)
began = now()
followers = [
    spawn(follow, path, pause, short)
    for pause in (500, 800, 1250)
    for short in (False, True)
    for path in ("/g/_changes", f"/f/_changes/p{pause}-{int(short)}")
]
for turn in range(4):
    time.sleep(max(0, began + (100, 350, 950, 1100)[turn] / RATE - now()))
    off = list(lab.nodes) if turn % 4 == 1 else [turn % 3]
    lab.power_off(*off)
    if turn % 2 == 0:
        lab.wipe(off[0])
    for n in off:
        lab.start(n)
    counts["faults"] += 1
    say("power", off, "and its disk" * (turn % 2 == 0), "well after", lab.green())
    if turn == 1:
        found = persist("GET", "/f/_doc/a")[1]
        if "_seq_no" not in found or persist("PUT", "/f/_doc/a?version=8&version_type=external", {"n": 0})[0] != 409:
            wrong("W8/W15 a delete was forgotten within 10 minutes", found)
for follower in followers:
    follower.join()
clocks.mend()
late = "/{}/_doc/{}?version=1&version_type=external"
before = {index: persist("PUT", late.format(index, "a"), {"n": 0})[0] for index in ("named", "unnamed")}
for index in ("named", "unnamed"):
    say(persist("POST", f"/{index}/_reshape?wait_for_completion", {"settings": {"number_of_shards": 2}}))
after = {index: persist("PUT", late.format(index, "b"), {"n": 0})[0] for index in ("named", "unnamed")}
say("an old external version, after its delete has expired:", before, "and after a reshape:", after)
if before["named"] != before["unnamed"] or after["named"] != after["unnamed"]:
    wrong("F6 a feed's name changed a writer's result")
if before["unnamed"] == 409:
    end("could not stage: no tombstone expired", 2)
running = False
lab.kill(*lab.nodes)
say(dict(counts))
end(*((f"BUG: {sorted(set(broken))}", 1) if broken else ("ok", 0)))
