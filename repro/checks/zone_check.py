"""Loses each zone of six nodes in turn, beside writes and joins. Needs root, as promise_check.py does.

The other zones must go on, no acknowledged write may be missed, and afterwards every shard must be on the nodes that had it before.
"""

import argparse
import random
import time

from lib.promise_lab import Lab, enter, now, say, spawn
from lib.verdict import end

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--faults", default="partition,power,wipe")
parser.add_argument("--seconds", type=int, default=30, help="how long a zone is away. A lone node is replaced after 10")
args = parser.parse_args()


class Zoned(Lab):
    def command(self, n: int, name: str | None = None, data: str | None = None) -> list[str]:
        return [*super().command(n, name, data), "--zone", f"z{n % 3}", "--rebuild-after", "10s"]


enter()
lab = Zoned(6, "400m", "-ea -Dcutline.cores=2 -XX:TieredStopAtLevel=1", name=f"zones-{args.seed}")
lab.found()
lab.create("o", 12, {"k": "long", "n": "long"})
lab.create("s", 4, {"k": "long"})
lab.fill("s", ((k, {"k": k}) for k in range(100)))
lab.green()
time.sleep(10)
before = lab.placement()
say("sets:", {tuple(sorted(nodes)) for nodes in before.values()})
faults = [f"{shard} lacks a zone: {nodes}" for shard, nodes in before.items() if len({n % 3 for n in nodes}) < 3]
away: list[int] = []
saved, answers, longest_wait, running = 0, 0, 0.0, True


def sound_node(dice: random.Random) -> int:
    return dice.choice(lab.others(*away))


def keep_writing() -> None:
    """Sends each bulk until it is saved, so the saved documents are those below one number."""
    global saved, longest_wait
    dice = random.Random(args.seed)
    while running:
        began = now()
        body = "".join(f'{{"index":{{"_id":"{n}"}}}}\n{{"n":{n},"k":{n % 100}}}\n' for n in range(saved, saved + 40))
        while True:
            status, reply = lab.call(sound_node(dice), "POST", "/o/_bulk", body)
            if status == 200 and not reply["errors"]:
                break
        saved, longest_wait = saved + 40, max(longest_wait, now() - began)
        time.sleep(0.1)


def keep_asking(dice: random.Random) -> None:
    global answers
    while running:
        count, node = saved, sound_node(dice)
        query = f"SELECT count(*), coalesce(sum(n), 0)::bigint FROM o JOIN s USING (k) WHERE n < {count}"
        status, reply = lab.sql(node, query, freshness="latest")
        answers += status == 200
        if status != 200 or reply["rows"] != [[count, count * (count - 1) // 2]]:
            faults.append(f"at {now():.1f}s on n{node}, for {count} rows: {status} {str(reply)[:300]}")
        time.sleep(0.2)


threads = [spawn(keep_writing), *(spawn(keep_asking, random.Random(f"{args.seed} {n}")) for n in range(2))]
time.sleep(15)
for turn, name in enumerate(args.faults.split(",")):
    away = [(args.seed + turn) % 3, (args.seed + turn) % 3 + 3]
    time.sleep(2)
    longest_wait = 0
    if name == "partition":
        lab.split(away, lab.others(*away))
    else:
        lab.power_off(*away)
    time.sleep(args.seconds)
    say(name, away, lab.call(lab.others(*away)[0], "GET", "/_cluster/health")[1].get("problems"))
    lab.heal()
    for node in away if name != "partition" else []:
        if name == "wipe":
            lab.wipe(node)
        lab.start(node)
    if lab.green() is None:
        faults.append(f"not well after {name}: {lab.trouble}")
    away = []
    time.sleep(10)
    moved = {shard: nodes for shard, nodes in lab.placement().items() if nodes != before[shard]}
    say(f"{len(moved)} shards have moved, and a bulk waited {longest_wait:.1f} s")
    faults += [f"{name} moved {moved}"] * bool(moved) + [f"{name} held up writes"] * (longest_wait > 5)
running = False
for thread in threads:
    thread.join(60)
lab.kill(*lab.nodes)
say(f"{saved} writes, {answers} answers")
print(*faults[:10], sep="\n")
end(*((f"BUG: {len(faults)} faults", 1) if faults else ("ok", 0)))
