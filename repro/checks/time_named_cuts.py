"""Times naming a cut, reading it and deleting it, on a cluster that has the benchmark's data. Checks that its answers stay the same.

bin/cutline cluster start --nodes 3 --dir /tmp/cuts && bin/cutline bench --cluster /tmp/cuts/cluster.json --load-only
python3 repro/checks/time_named_cuts.py /tmp/cuts
"""

import http.client
import json
import statistics
import sys
import time
from pathlib import Path
from typing import Any

JOIN = "FROM orders o JOIN suppliers s USING (domain)"
QUERIES = {
    "totals": "SELECT status, count(*), sum(amount_cents) FROM orders GROUP BY 1 ORDER BY 1",
    "join by keys": f"SELECT category, sum(amount_cents) {JOIN} WHERE country = 'DE' AND rating >= 4 GROUP BY 1 ORDER BY 1",
    "by two columns": f"SELECT count(*) {JOIN} WHERE country = 'DE' AND amount_cents = employees",
    "one buyer": f"SELECT o._id, s.country {JOIN} WHERE buyer_id = 17 ORDER BY 1",
    "newest 100": f"SELECT o._id {JOIN} WHERE country = 'DE' ORDER BY created_at DESC, 1 LIMIT 100",
}


def main() -> None:
    address = json.loads(Path(sys.argv[1], "cluster.json").read_text())["nodes"][0]["http"]
    connection = http.client.HTTPConnection(address)
    millis: dict[str, list[float]] = {}

    def timed(what: str, method: str, path: str, body: Any) -> Any:
        began = time.perf_counter()
        connection.request(method, path, json.dumps(body), {"Content-Type": "application/json"})
        response = connection.getresponse()
        reply = json.loads(response.read())
        millis.setdefault(what, []).append(1000 * (time.perf_counter() - began))
        assert response.status == 200, reply
        return reply

    def ask(name: str, way: str, **options: str) -> Any:
        return timed(f"{name}, {way}", "POST", "/_sql", {"query": QUERIES[name], **options})

    indices = {"indices": ["orders", "suppliers"]}
    for _ in range(9):
        timed("name the present", "PUT", "/_cuts/timed", indices)
        timed("list", "GET", "/_cuts", {})
        timed("delete", "DELETE", "/_cuts/timed", {})
    cut = ask("totals", "newest")["cut"]["id"]
    expected = {name: ask(name, "newest", cut=cut)["rows"] for name in QUERIES}
    timed("name an earlier cut", "PUT", "/_cuts/timed", {**indices, "cut": cut})
    for name in list(QUERIES) * 9:
        ask(name, "newest")
        assert ask(name, "named", cut="timed")["rows"] == expected[name], name
    timed("delete", "DELETE", "/_cuts/timed", {})
    for what, times in millis.items():
        print(f"{what}: first {times[0]:.0f} ms, median {statistics.median(times):.1f}")


if __name__ == "__main__":
    main()
