"""One domain that a few suppliers in a thousand share makes the usual join many times dearer, from the next restart on.

Promised (docs/operating/resources.md, "Join indices"; promises B7 and B8): nodes speed up joins by themselves, and go without a join index
only for lack of room, for wide text, or at an old cut. Here 0.3% of the suppliers get the placeholder domain `unknown`, which no order has,
so no answer changes. The node is then restarted. Its join index is ready, but no join uses it any more.

It passes if the join takes less than four times the CPU that it took before. `control` gives each of those suppliers a domain of its own.
With `both`, one order in a hundred has that domain too. Its rows are totalled once. With `max` as well, the join asks for the largest amount,
which a join index does not total, so the keys are still sent.
"""

import random
import sys
import time

from lib import Cluster, say
from lib.verdict import end

SUPPLIERS, ORDERS, ADDED = 800_000, 3_000_000, 2_400
COUNTRIES = ["DE", "FR", "US", "GB", "IT"]
AGGREGATE = "max" if "max" in sys.argv else "sum"
JOIN = f"""SELECT s.category, count(*), {AGGREGATE}(o.amount) FROM orders o JOIN suppliers s ON o.domain = s.domain
          WHERE s.country = '{{}}' AND s.rating >= 4 GROUP BY 1 ORDER BY 1"""
dice = random.Random(1)


def supplier(domain: str) -> dict[str, object]:
    return {
        "domain": domain,
        "country": dice.choice(COUNTRIES),
        "rating": dice.randint(1, 5),
        "category": f"c{dice.randrange(20)}",
    }


def order(number: int) -> dict[str, object]:
    domain = "unknown" if "both" in sys.argv and number % 100 == 0 else f"d{dice.randrange(SUPPLIERS)}.example"
    return {"domain": domain, "amount": dice.randrange(100_000)}


def cpu_seconds() -> float:
    with open(f"/proc/{c.nodes[0]['pid']}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / 100


def ask_all() -> list[object]:
    replies = [c.sql(0, JOIN.format(country), max_queue_wait="0") for country in COUNTRIES]
    if any(status != 200 for status, _ in replies):
        end(f"could not stage: {replies}"[:300], 2)
    return [reply["rows"] for _, reply in replies]


def measure(when: str) -> tuple[float, list[object]]:
    """The least CPU for one join, in five periods of three seconds after the node has warmed up."""
    warm = time.time() + 20
    while time.time() < warm:
        answers = ask_all()
    costs, joins, by_index = [], 0, c.metric(0, "cutline_joins_by_numbers_total")
    for _ in range(5):
        before, until, count = cpu_seconds(), time.time() + 3, 0
        while time.time() < until:
            count += len(ask_all())
        costs.append(1000 * (cpu_seconds() - before) / count)
        joins += count
    by_index = c.metric(0, "cutline_joins_by_numbers_total") - by_index
    say(f"{when}: {min(costs):.1f} CPU-ms a join, {joins} joins, {by_index:.0f} of them by the join index")
    say(c.call(0, "GET", "/_cat/projections")[1].strip())
    return min(costs), answers


with Cluster(1, "2g") as c:
    c.create(
        "suppliers",
        2,
        {"domain": "keyword", "country": "keyword", "rating": "integer", "category": "keyword"},
        replicas=0,
    )
    c.create("orders", 4, {"domain": "keyword", "amount": "long"}, replicas=0)
    c.load("suppliers", SUPPLIERS, lambda number: supplier(f"d{number}.example"), batch=20_000)
    c.load(
        "orders",
        ORDERS,
        order,
        batch=20_000,
    )
    usual, right = measure("at first")

    added = [
        (SUPPLIERS + number, supplier(f"new{number}.example" if "control" in sys.argv else "unknown"))
        for number in range(ADDED)
    ]
    status, reply = c.bulk(0, "suppliers", added)
    if status != 200 or reply["errors"]:
        end("could not stage: the new suppliers were refused", 2)
    c.stop(0, "TERM")
    c.start(0)
    c.green()
    later, answers = measure("with the new suppliers, after a restart")

if answers != right and "both" not in sys.argv:
    end("BUG: suppliers without orders changed an answer", 1)
if later >= 4 * usual:
    end(f"BUG: the same join takes {later:.0f} CPU-ms in place of {usual:.1f}", 1)
end("ok", 0)
