"""Times searches of the orders that time_line_items.py has loaded, and checks each answer.

python3 repro/checks/time_searches.py /tmp/lines --orders 1000000
"""

import argparse
import heapq
import http.client
import json
import statistics
import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any
from zoneinfo import ZoneInfo

from checks.time_line_items import documents, send, time_of

HOUR = 3_600_000
ZONE = "Europe/Berlin"


def buckets(times: list[int], hours: int) -> list[tuple[int, int]]:
    counts: Counter[int] = Counter()
    for hour, count in Counter(at // HOUR for at in times).items():
        local = datetime.fromtimestamp(hour * 3600, ZoneInfo(ZONE))
        counts[1000 * int(local.replace(hour=local.hour // hours * hours).timestamp())] += count
    return sorted(counts.items())


def cases(orders: int) -> dict[str, tuple[Any, Any]]:
    """Each search, and the gist of its answer."""
    times = sorted(time_of(n) for n in range(orders))
    middle = orders // 2
    domains = (doc["domain"] for index, _, doc in documents(orders, Counter()) if index == "orders")

    def aggregate(kind: str, **options: str) -> Any:
        return {"size": 0, "aggs": {"a": {kind: {"field": "at", **options}}}}

    return {
        "first by a keyword": ({"sort": "domain"}, heapq.nsmallest(10, domains)),
        "100 after a time": (
            {"sort": ["at", "_id"], "search_after": [times[middle], "z"], "size": 100},
            times[middle + 1 : middle + 101],
        ),
        "days in Berlin": (aggregate("date_histogram", calendar_interval="day", time_zone=ZONE), buckets(times, 24)),
        "12h in Berlin": (aggregate("date_histogram", fixed_interval="12h", time_zone=ZONE), buckets(times, 12)),
        "stats of a date": (aggregate("stats"), [orders, times[0], times[-1], sum(times)]),
    }


def gist(reply: Any) -> Any:
    if "aggregations" not in reply:
        return [hit["sort"][0] for hit in reply["hits"]["hits"]]
    found = reply["aggregations"]["a"]
    if "buckets" in found:
        return [(bucket["key"], bucket["doc_count"]) for bucket in found["buckets"] if bucket["doc_count"]]
    return [found[figure] for figure in ("count", "min", "max", "sum")]


def measure(address: str, searches: dict[str, tuple[Any, Any]], repeats: int) -> None:
    node = http.client.HTTPConnection(address)
    taken: dict[str, list[float]] = {name: [] for name in searches}
    for _ in range(2 * repeats):
        for name, (search, answer) in searches.items():
            start = time.perf_counter()
            reply = send(node, "POST", "/orders/_search?cache=false", json.dumps(search))
            taken[name].append(1000 * (time.perf_counter() - start))
            assert gist(reply) == answer, name
    print("| ms | first | median | worst |")
    for name, times in taken.items():
        print(f"| {name} | {times[0]:.0f} | {statistics.median(times[repeats:]):.1f} | {max(times[repeats:]):.1f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder of a running cluster")
    parser.add_argument("--orders", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=10)
    options = parser.parse_args()
    address = json.loads((options.cluster / "cluster.json").read_text())["nodes"][0]["http"]
    measure(address, cases(options.orders), options.repeats)


if __name__ == "__main__":
    main()
