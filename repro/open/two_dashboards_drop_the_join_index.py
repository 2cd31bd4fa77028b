"""Two dashboards that take turns make a node drop its only join index, and build it again, at every turn.

Promised (docs/operating/resources.md, "Join indices"): a join index takes the room of one that joins have left for ten minutes, or use far
less. Here orders are joined to suppliers, and to customers, by `company`. The node has room for one join index, whose rows both can read.
But after two seconds without a join of suppliers, it takes the customers for a new edition of them, and drops the rows for their classes.

It passes if no join index is built after the first. `control` goes on joining the suppliers while the customers have their turn.
Loading takes about two minutes. If LOADED names a folder, the loaded node is copied there, and taken from there the next time.
"""

import glob
import os
import random
import re
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, say
from lib.verdict import end

ORDERS, COMPANIES, BATCH, TURN_SECONDS = 8_100_000, 300_000, 20_000, 12
JOIN = """SELECT s.category, count(*), sum(o.amount) FROM orders o JOIN {} s ON o.company = s.company
          WHERE s.country = 'c{}' AND s.rating >= {} AND o.day >= 25 GROUP BY 1"""
dice = random.Random(1)
keys = list(range(COMPANIES))


def load_orders(start: int) -> None:
    body = "".join(
        f'{{"index":{{"_id":"{n}"}}}}\n{{"company":{n * 7919 % COMPANIES},"amount":{n % 4999},"day":{n % 97}}}\n'
        for n in range(start, start + BATCH)
    )
    while (reply := c.call(0, "POST", "/orders/_bulk", body))[0] != 200 or reply[1]["errors"]:
        time.sleep(0.3)


def company(number: int) -> dict[str, object]:
    return {
        "company": keys[number],
        "country": f"c{dice.randrange(5)}",
        "rating": dice.randint(1, 5),
        "category": f"g{dice.randrange(12)}",
    }


def load() -> None:
    c.create("orders", 4, {"company": "long", "amount": "long", "day": "integer"}, replicas=0)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(load_orders, range(0, ORDERS, BATCH)))
    for name in ("suppliers", "customers"):
        fields = {"company": "long", "country": "keyword", "rating": "integer", "category": "keyword"}
        c.create(name, 2, fields, replicas=0)
        dice.shuffle(keys)
        c.load(name, COMPANIES, company, batch=BATCH)


def copy_while_stopped(source: str, target: str) -> None:
    c.stop(0, "TERM")
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
    c.start(0)
    c.green()


def builds() -> int:
    count = 0
    for path in glob.glob(f"{c.dir}/**/*.log", recursive=True):
        with open(path, errors="replace") as log:
            count += len(re.findall(rf"Built a projection of {ORDERS} rows|is built again", log.read()))
    return count


def turn(*names: str) -> None:
    until, waits = time.time() + TURN_SECONDS, []
    while time.time() < until:
        for name in names:
            began = time.time()
            status, reply = c.sql(0, JOIN.format(name, dice.randrange(5), dice.randint(1, 5)), max_queue_wait="0")
            if status != 200:
                end(f"could not stage: {reply}"[:300], 2)
            waits.append(time.time() - began)
        time.sleep(0.02)
    say(f"{names}: {len(waits)} joins, the slowest in {max(waits):.1f} s, {builds()} builds so far")


with Cluster(1, "2g", "-Dcutline.off_heap_memory=230mb") as c:
    kept, data = os.environ.get("LOADED"), c.nodes[0]["data"]
    if kept and os.path.isdir(kept):
        copy_while_stopped(kept, data)
    else:
        load()
        if kept:
            copy_while_stopped(data, kept)
    for _ in range(5):
        turn("suppliers")
        if re.search(r"suppliers\.company +ready", c.call(0, "GET", "/_cat/projections")[1]):
            break
    else:
        end("could not stage: no join index was built", 2)
    at_first = builds()
    for _ in range(2):
        turn("customers", *(["suppliers"] if "control" in sys.argv else []))
        turn("suppliers")
    say(c.call(0, "GET", "/_cat/projections")[1].strip())
    again = builds() - at_first

if again:
    end(f"BUG: in four turns of {TURN_SECONDS} s, the log tells {again} times that the join index was built again", 1)
end("ok", 0)
