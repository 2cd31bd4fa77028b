#!/usr/bin/env python3
"""Sends the shapes of query that `bin/cutline check` lacks while nodes are killed and paused, and compares each answer with SQLite's.

Documents are rewritten all the time, but with the values that they had, so every cut has the same right answer. No time is judged.
Settings for the nodes go in CUTLINE_JAVA_OPTS. Exits with 1 if an answer is wrong, or if a shape was never answered.
"""

import argparse
import collections
import http.client
import json
import os
import random
import signal
import sqlite3
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

# Each has one parameter, from 0 to 9.
SHAPES = {
    "star": """SELECT s.land, p.kind, count(*), sum(f.amount) FROM sales f JOIN shops s ON s.code = f.shop
        JOIN people p ON p.id = f.person WHERE s.land = {n} GROUP BY 1, 2""",
    "five tables": """SELECT b.band, count(*), sum(f.amount) FROM people p, bands b, sales f, people q, shops s
        WHERE p.id = f.person AND q.id = p.friend AND s.code = f.shop AND b.band = s.land AND q.kind = {n} GROUP BY 1""",
    "self join": """SELECT s.land, count(*) FROM people p JOIN people q ON q.friend = p.friend JOIN sales f ON f.person = q.id
        JOIN shops s ON s.code = f.shop WHERE p.kind = {n} AND p.id < 400 AND q.kind = p.kind GROUP BY 1""",
    "left in a nest": """SELECT p.kind, count(s.code), count(*) FROM sales f LEFT JOIN shops s ON s.code = f.shop AND s.land = {n}
        JOIN people p ON p.id = f.person WHERE f.amount < 3000 GROUP BY 1""",
    "semi": "SELECT code FROM shops s WHERE land = {n} AND EXISTS (SELECT 1 FROM sales f WHERE f.shop = s.code AND f.amount > 9000)",
    "anti": "SELECT code FROM shops s WHERE land <> {n} AND NOT EXISTS (SELECT 1 FROM sales f WHERE f.shop = s.code AND f.amount > 5000)",
    "range": "SELECT b.band, count(*) FROM bands b JOIN sales f ON f.amount BETWEEN b.low AND b.high WHERE b.band % 10 = {n} GROUP BY 1",
    "inequality": "SELECT b.band, count(*), sum(f.amount) FROM bands b JOIN sales f ON f.amount < b.low WHERE b.band = {n} + 1 GROUP BY 1",
    "or": "SELECT p.kind, count(*) FROM people p JOIN sales f ON f.person = p.id OR f.person = p.friend WHERE p.id % 50 = {n} GROUP BY 1",
    "many groups": """SELECT c, count(*), sum(t) FROM (SELECT person, shop, count(*) c, sum(amount) t FROM sales WHERE amount > {n}
        GROUP BY 1, 2) g GROUP BY 1""",
    "deep offset": "SELECT id, amount FROM sales ORDER BY amount, id LIMIT 20 OFFSET 5{n}000",
    "window": """SELECT shop, id FROM (SELECT shop, id, row_number() OVER (PARTITION BY shop ORDER BY amount, id) r FROM sales
        WHERE person % 10 = {n}) w WHERE r = 2""",
}
COLUMNS = {"sales": "id shop person amount", "shops": "code land", "people": "id kind friend", "bands": "band low high"}
SHARDS = {"sales": 12, "shops": 5, "people": 7, "bands": 2}


def make_rows(draw: random.Random) -> Any:
    def skewed(limit: int) -> int | None:
        return None if draw.random() < 0.02 else int(limit * draw.random() ** 3)

    def code(number: int | None) -> Any:
        return None if number is None else f"shop-{number}"

    return {
        "sales": [(i, code(skewed(21_000)), skewed(62_000), draw.randrange(10_000)) for i in range(200_000)],
        "shops": [(code(i), draw.randrange(10)) for i in range(20_000)],
        "people": [(i, draw.randrange(10), skewed(60_000)) for i in range(60_000)],
        "bands": [(i, i * 100, i * 100 + draw.randrange(300)) for i in range(100)],
    }


def in_order(rows: Any) -> list:
    return sorted((tuple(row) for row in rows), key=repr)


def right_answers(rows: Any) -> Any:
    database = sqlite3.connect(":memory:")
    for table, columns in COLUMNS.items():
        names = columns.split()
        database.execute(f"CREATE TABLE {table} ({', '.join(names)})")
        database.executemany(f"INSERT INTO {table} VALUES ({', '.join('?' * len(names))})", rows[table])
        for name in names:
            database.execute(f"CREATE INDEX {table}_{name} ON {table} ({name})")
    database.execute("ANALYZE")
    return {(shape, n): in_order(database.execute(sql.format(n=n))) for shape, sql in SHAPES.items() for n in range(10)}


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.rows = make_rows(random.Random(options.seed))
        self.right = right_answers(self.rows)
        self.outcomes: list = []
        self.over = threading.Event()

    def cluster(self, build: Path, *words: Any) -> None:
        subprocess.run(
            [build / "bin/cutline", "cluster", *words, "--dir", self.options.dir], check=True, stdout=subprocess.DEVNULL
        )

    def nodes(self) -> list:
        return json.loads((self.options.dir / "cluster.json").read_text())["nodes"]

    def call(self, address: str, method: str, path: str, body: Any = "") -> Any:
        request = urllib.request.Request(
            f"http://{address}{path}", body.encode(), {"Content-Type": "application/json"}, method=method
        )
        with urllib.request.urlopen(request, timeout=120) as response:
            return json.load(response)

    def write(self, address: str, table: str, numbers: Any) -> Any:
        lines = []
        for number in numbers:
            lines += [
                {"index": {"_id": str(number)}},
                dict(zip(COLUMNS[table].split(), self.rows[table][number], strict=False)),
            ]
        return self.call(address, "POST", f"/{table}/_bulk", "".join(json.dumps(line) + "\n" for line in lines))

    def load(self, address: str) -> None:
        for table, columns in COLUMNS.items():
            fields = {name: {"type": "keyword" if name in ("shop", "code") else "long"} for name in columns.split()}
            settings = {
                "number_of_shards": SHARDS[table],
                "number_of_replicas": 2,
                "max_terms_count": self.options.term_cap,
            }
            self.call(
                address, "PUT", f"/{table}", json.dumps({"settings": settings, "mappings": {"properties": fields}})
            )
            numbers = range(len(self.rows[table]))
            for first in numbers[::2000]:
                while self.write(address, table, numbers[first : first + 2000])["errors"]:
                    time.sleep(1)
        self.call(address, "POST", "/_refresh")

    def rewrite(self, addresses: list[str], draw: random.Random) -> None:
        while not self.over.wait(0.1):
            table = draw.choice(list(COLUMNS))
            try:
                self.write(draw.choice(addresses), table, draw.sample(range(len(self.rows[table])), 50))
            except (OSError, http.client.HTTPException):
                pass

    def ask(self, addresses: list[str], draw: random.Random) -> None:
        while not self.over.wait(0.05):
            shape, n = draw.choice(list(self.right))
            address = draw.choice(addresses)
            request = json.dumps({"query": SHAPES[shape].format(n=n), "cache": draw.random() < 0.3})
            try:
                answer = self.call(address, "POST", "/_sql", request)
            except urllib.error.HTTPError as error:
                self.outcomes.append((shape, f"HTTP {error.code}"))
                print(f"{shape} at {address}: {error.read()[:300]!r}", file=sys.stderr)
                continue
            except (OSError, ValueError, http.client.HTTPException):
                self.outcomes.append((shape, "no answer"))
                continue
            right = in_order(answer["rows"]) == self.right[shape, n]
            self.outcomes.append((shape, "right" if right else "WRONG"))
            if answer["stats"]["retries"] or answer["stats"]["hedges"]:
                self.outcomes.append((shape, "retried or hedged"))
            if not right:
                print(
                    f"WRONG at {address}: {request}\n{in_order(answer['rows'])[:12]}\n{self.right[shape, n][:12]}",
                    flush=True,
                )

    def deal_faults(self, build: Path) -> None:
        """Each node in turn is killed and comes back on this build, and then the next one is paused."""
        for turn in range(self.options.rounds):
            time.sleep(10)
            nodes = self.nodes()
            killed, paused = nodes[turn % len(nodes)], nodes[(turn + 1) % len(nodes)]
            os.kill(killed["pid"], signal.SIGKILL)
            time.sleep(4)
            self.cluster(build, "start-node", killed["name"])
            self.call(paused["http"], "GET", "/_cluster/health?wait_for_status=green&timeout=110s")
            time.sleep(10)
            os.kill(paused["pid"], signal.SIGSTOP)
            time.sleep(4)
            os.kill(paused["pid"], signal.SIGCONT)

    def run(self) -> Any:
        options = self.options
        sizes = ["--nodes", str(options.nodes), "--base-port", str(options.base_port), "--heap", "1g"]
        self.cluster(options.build, "start", *sizes)
        try:
            addresses = [node["http"] for node in self.nodes()]
            self.load(addresses[0])
            for number, client in enumerate([self.rewrite] + [self.ask] * 4):
                threading.Thread(
                    target=client, args=(addresses, random.Random(f"{options.seed} {number}")), daemon=True
                ).start()
            self.deal_faults(options.build)
        finally:
            self.over.set()
            outcomes = list(self.outcomes)
            self.cluster(options.build, "stop")
        counts = {shape: collections.Counter(what for of, what in outcomes if of == shape) for shape in SHAPES}
        for shape, count in counts.items():
            print(f"{shape:16}{dict(count)}")
        print(f"{'all':16}{dict(sum(counts.values(), collections.Counter()))}")
        return all(count["right"] and not count["WRONG"] for count in counts.values())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder for the cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=4, help="of one kill and one pause")
    parser.add_argument("--term-cap", type=int, default=65_000)
    parser.add_argument("--base-port", type=int, default=11_000)
    parser.add_argument(
        "--build", type=Path, default=Path(__file__).resolve().parents[2], help="the built checkout to check"
    )
    sys.exit(0 if Run(parser.parse_args()).run() else 1)
