"""Times nested tables and exact money beside their flat and whole twins, and checks each answer.

bin/cutline cluster start --nodes 1 --dir /tmp/lines --heap 4g
python3 repro/checks/time_line_items.py /tmp/lines --orders 1000000
"""

import argparse
import http.client
import json
import random
import re
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from itertools import islice
from pathlib import Path
from typing import Any

MONEY = {"type": "scaled_float", "scaling_factor": 100}
KEYWORD = {"type": "keyword"}
LONG = {"type": "long"}
LINE = {"sku": KEYWORD, "qty": {"type": "integer"}, "price": MONEY, "cents": LONG}
MAPPINGS: dict[str, Any] = {
    "suppliers": {"domain": KEYWORD, "country": KEYWORD, "category": KEYWORD},
    "orders": {
        "domain": KEYWORD,
        "buyer": KEYWORD,
        "at": {"type": "date"},
        "total": MONEY,
        "cents": LONG,
        "lines": {"type": "nested", "properties": LINE},
    },
}
LINES = '"orders.lines" l'
OWN = f"orders o JOIN {LINES} ON l._id = o._id"
SOME = f"EXISTS (SELECT FROM {LINES} WHERE l._id = o._id AND"
SPEND = "SELECT sum(x) FROM (SELECT sum({}) x FROM {} JOIN suppliers USING (domain) WHERE country = 'c3' GROUP BY category) g"
QUERIES = {
    "one buyer": "SELECT sum(cents) FROM orders WHERE buyer = 'B42'",
    "one SKU": f"SELECT sum(cents) FROM {LINES} WHERE sku = 'SKU-42'",
    "one SKU, joined": f"SELECT sum(o.cents) FROM {OWN} WHERE sku = 'SKU-42'",
    "orders with a SKU": f"SELECT sum(cents) FROM orders o WHERE {SOME} sku = 'SKU-42')",
    "orders with no large line": f"SELECT count(*) FROM orders o WHERE NOT {SOME} qty > 5)",
    "spend by order": SPEND.format("o.cents", "orders o"),
    "spend by line": SPEND.format("l.cents", OWN),
    "sum of a long": f"SELECT sum(cents) FROM {LINES}",
    "sum of money": f"SELECT sum(price) * 100 FROM {LINES}",
    "filter on a long": f"SELECT count(*) FROM {LINES} WHERE cents > 25050",
    "filter on money": f"SELECT count(*) FROM {LINES} WHERE price > 250.5",
    "sum of qty * long": f"SELECT sum(qty * cents) FROM {LINES}",
    "sum of qty * money": f"SELECT sum(qty * price) * 100 FROM {LINES}",
    "price variance": f"SELECT sum(d) * 100 FROM (SELECT max(price) - min(price) d FROM {LINES} GROUP BY sku) g",
}


def time_of(order: int) -> int:
    """In milliseconds, within two years. No two are equal, and they come in no order."""
    return 1_704_067_200_000 + order * 38_980_645_001 % 63_072_000_000


def documents(orders: int, answers: Counter[str]) -> Iterator[tuple[str, int, Any]]:
    """Gives the same documents each time, and adds up what each query should answer."""
    draw = random.Random(orders)
    suppliers, skus = max(100, orders // 20), max(100, orders // 50)
    prices: dict[int, tuple[int, int]] = {}
    for n in range(suppliers):
        yield "suppliers", n, {"domain": f"s{n}.example", "country": f"c{n % 30}", "category": f"k{n % 7}"}
    for n in range(orders):
        supplier, buyer = draw.randrange(suppliers), draw.randrange(skus // 3)
        lines = [(draw.randrange(skus), draw.randint(1, 9), draw.randrange(50000)) for _ in range(draw.randint(1, 5))]
        total = sum(qty * cents for _, qty, cents in lines)
        answers["one buyer"] += total * (buyer == 42)
        answers["orders with a SKU"] += total * any(sku == 42 for sku, _, _ in lines)
        answers["orders with no large line"] += all(qty <= 5 for _, qty, _ in lines)
        answers["spend by order"] += total * (supplier % 30 == 3)
        for sku, qty, cents in lines:
            answers["one SKU"] += cents * (sku == 42)
            answers["one SKU, joined"] += total * (sku == 42)
            answers["spend by line"] += cents * (supplier % 30 == 3)
            answers["sum of a long"] += cents
            answers["filter on a long"] += cents > 25050
            answers["sum of qty * long"] += qty * cents
            low, high = prices.get(sku, (cents, cents))
            prices[sku] = (min(low, cents), max(high, cents))
        items = [{"sku": f"SKU-{sku}", "qty": qty, "price": cents / 100, "cents": cents} for sku, qty, cents in lines]
        order = {"domain": f"s{supplier}.example", "buyer": f"B{buyer}", "total": total / 100, "cents": total}
        yield "orders", n, {**order, "at": time_of(n), "lines": items}
    answers["price variance"] = sum(high - low for low, high in prices.values())
    for name in [name for name in QUERIES if name.endswith("long")]:
        answers[re.sub("(a )?long", "money", name)] = answers[name]


def send(node: http.client.HTTPConnection, method: str, path: str, body: str) -> Any:
    """Gives the reply, or None if the node is too busy."""
    node.request(method, path, body, {"Content-Type": "application/json"})
    reply = node.getresponse()
    text = reply.read()
    if reply.status == 429 or b'"status":429' in text:
        return None
    assert reply.status == 200 and b'"errors":true' not in text, text[:500]
    return json.loads(text, parse_float=Decimal)


def load(node: http.client.HTTPConnection, rows: Iterator[tuple[str, int, Any]], shards: int) -> None:
    for index, fields in MAPPINGS.items():
        settings = {"number_of_shards": shards if index == "orders" else 4, "number_of_replicas": 0}
        send(node, "PUT", f"/{index}", json.dumps({"settings": settings, "mappings": {"properties": fields}}))
    while some := list(islice(rows, 5000)):
        bulk = "".join(f'{{"index":{{"_index":"{index}","_id":"{n}"}}}}\n{json.dumps(doc)}\n' for index, n, doc in some)
        while send(node, "POST", "/_bulk", bulk) is None:
            time.sleep(0.1)
    send(node, "POST", "/_refresh", "")


def over_http(node: http.client.HTTPConnection, query: str, answer: int) -> float:
    start = time.perf_counter()
    reply = send(node, "POST", "/_sql", json.dumps({"query": query, "cache": False}))
    millis = 1000 * (time.perf_counter() - start)
    assert (reply["rows"][0][0] or 0) == answer, (query, reply, answer)
    return millis


def over_sql(address: str, query: str, answer: int, repeats: int) -> float:
    script = "SET cutline.cache = off;\n\\timing\n" + f"{query};\n" * repeats
    command = ["psql", "-qAtX", "-Pnull=0", f"postgresql://cutline@{address}/cutline"]
    lines = subprocess.run(command, input=script, capture_output=True, text=True, check=True).stdout.splitlines()
    assert [Decimal(line) for line in lines[::2]] == [answer] * repeats, (query, lines, answer)
    return statistics.median(float(line.split()[1]) for line in lines[1::2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder of a running cluster")
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=4, help="of the orders")
    parser.add_argument("--repeats", type=int, default=40)
    parser.add_argument("--loaded", action="store_true", help="an earlier run has loaded so many orders")
    options = parser.parse_args()
    addresses = json.loads((options.cluster / "cluster.json").read_text())["nodes"][0]
    node = http.client.HTTPConnection(addresses["http"])
    answers: Counter[str] = Counter()
    rows = documents(options.orders, answers)
    if options.loaded:
        sum(1 for _ in rows)
    else:
        load(node, rows, options.shards)
    first = {name: over_http(node, query, answers[name]) for name, query in QUERIES.items()}
    for _ in range(options.repeats):
        for name, query in QUERIES.items():
            over_http(node, query, answers[name])
    # In turns, so that a busy moment of the machine falls on all alike.
    rest: dict[str, list[float]] = {name: [] for name in QUERIES}
    sql: dict[str, list[float]] = {name: [] for name in QUERIES}
    for turn in range(options.repeats):
        for name, query in QUERIES.items():
            rest[name].append(over_http(node, query, answers[name]))
            if turn % 8 == 0:
                sql[name].append(over_sql(addresses["sql"], query, answers[name], 5))
    print("| ms | first | HTTP, median | worst | SQL, median |")
    for name, times in rest.items():
        median = statistics.median
        print(f"| {name} | {first[name]:.0f} | {median(times):.1f} | {max(times):.1f} | {median(sql[name]):.1f} |")


if __name__ == "__main__":
    main()
