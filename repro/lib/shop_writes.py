"""The data of join_check.py, and unkind writers who know the sequence number of each of their writes."""

import collections
import datetime
import json
import random
import time
from typing import Any, NamedTuple

from lib.promise_lab import Lab

Doc = dict[str, Any]
TABLES = {
    "sales": "code keyword, num long, pid long, state keyword, cents long, qty integer, at date, note text",
    "stores": "code keyword, num long, zone keyword, kind keyword, stars double, staff integer, live boolean,"
    " title text, floors long",
    "people": "pid long, tier keyword, area keyword",
}
FIELDS = {table: dict(field.split() for field in fields.split(", ")) for table, fields in TABLES.items()}
ZONES = ["north", "south", "east", "west", "", "Öst", "a\tb", "q\"\\'x"]
KINDS = [f"kind{i}" for i in range(12)]
STATES = ["done", "done", "done", "open", "sent", "void"]
WORDS = [f"w{i}" for i in range(60)]
STARS = [-0.0, 0.0, *(half / 2 for half in range(2, 11))]
TIERS, AREAS = ["gold", "silver", "tin"], [f"area{i}" for i in range(6)]
TODAY, DAY = 1_798_761_600_000, 86_400_000


def instant(millis: int) -> str:
    moment = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=millis)
    return moment.isoformat(timespec="milliseconds") + "Z"


def skewed(lot: random.Random, count: int) -> int:
    return int((count + 1) ** lot.random()) - 1


class Change(NamedTuple):
    seq: int
    id: str
    before: Doc | None
    after: Doc | None


class Shop:
    """An edition of a table is known by its number of shards, which a cut shows."""

    def __init__(self, lab: Lab, sales: int, stores: int, by_time: bool = False) -> None:
        self.lab, self.sizes = lab, {"sales": sales, "stores": stores, "people": max(10, stores // 4)}
        self.history: dict[tuple[str, int, int], list[Change]] = collections.defaultdict(list)
        self.hottest, self.clock, self.by_time = 0, TODAY, by_time

    def draw(self, table: str, lot: random.Random, number: int) -> Doc:
        """A twentieth of the values are missing. Keys repeat on both sides, and some match nothing."""
        stores, words = self.sizes["stores"], " ".join(WORDS[skewed(lot, 60)] for _ in range(3))
        if table == "sales":
            key = (skewed(lot, stores * 11 // 10) + self.hottest) % (stores * 11 // 10)
            self.clock += 50
            in_order = min(self.clock, TODAY - (self.sizes["sales"] - number) * 400 * DAY // self.sizes["sales"])
            at = lot.choice([in_order] * 8 + [in_order // DAY * DAY, TODAY + lot.randint(-500 * DAY, 9 * DAY)])
            at = in_order if self.by_time else at
            cents = lot.choice([int(lot.lognormvariate(8, 2))] * 20 + [0, -lot.randrange(10**6)])
            doc = {"code": f"ké{key}", "num": key - 5, "pid": skewed(lot, self.sizes["people"] + 5), "note": words}
            doc |= {"state": lot.choice(STATES), "qty": lot.randint(-2, 9), "at": instant(at), "cents": cents}
            if lot.random() < 0.0005 and not self.by_time:
                doc |= {"cents": lot.choice([-1, 1]) * 2**45, "at": instant(lot.randint(-(2**41), 2**42))}
        elif table == "stores":
            key = number if lot.random() < 0.93 else lot.choice([skewed(lot, stores), *lot.sample(range(stores), 5)])
            doc = {"code": f"ké{key}", "num": key - 5, "zone": ZONES[skewed(lot, 8)], "kind": lot.choice(KINDS)}
            doc |= {"stars": lot.choice(STARS), "staff": skewed(lot, 5000), "live": lot.random() < 0.5}
            doc |= {"title": words, "floors": lot.randint(1, 4)}
        else:
            key = number if lot.random() < 0.97 else skewed(lot, self.sizes["people"])
            doc = {"pid": key, "tier": lot.choice(TIERS), "area": lot.choice(AREAS)}
        return {name: value for name, value in doc.items() if lot.random() > 0.05}


class Writer:
    """The only writer of one index. External versions let it send a write again until it knows the outcome."""

    def __init__(self, shop: Shop, table: str, shards: int, seed: str, index: str = "") -> None:
        self.shop, self.table, self.shards, self.index = shop, table, shards, index or table
        self.lot, self.version, self.count = random.Random(seed), 0, shop.sizes[table]
        self.docs: dict[str, Doc | None] = {}
        early = {name: kind for name, kind in FIELDS[table].items() if name != "floors"}
        while shop.lab.create(self.index, shards, early, self.lot.choice(shop.lab.nodes))[0] not in (200, 400):
            time.sleep(0.5)
        for start in range(0, self.count, 2000):
            self.send({n: shop.draw(table, self.lot, n) for n in range(start, min(self.count, start + 2000))})
        whole = {"properties": {name: {"type": kind} for name, kind in FIELDS[table].items()}}
        while shop.lab.call(self.lot.choice(shop.lab.nodes), "PUT", f"/{self.index}/_mapping", whole)[0] != 200:
            time.sleep(0.5)

    def change(self, count: int) -> None:
        """Adds, deletes, replaces, or changes one field. Hot keys and the newest rows change most."""
        lot, docs = self.lot, dict[int, Doc | None]()
        for _ in range(count):
            number = lot.choice([skewed(lot, self.count), self.count - 1 - skewed(lot, self.count)])
            number = lot.choice([number, lot.randrange(self.count)])
            kind, old = lot.random(), self.docs.get(str(number))
            if kind < (0.08 if self.table == "sales" else 0.01):
                number, self.count, old = self.count, self.count + 1, None
            new = self.shop.draw(self.table, lot, number)
            if old and kind > 0.45:
                field = lot.choice(list(FIELDS[self.table]))
                new = old | {field: new.get(field)}
            docs[number] = None if old and 0.25 < kind < (0.45 if self.table == "sales" else 0.3) else new
        self.send(docs)

    def empty_a_class(self) -> None:
        """Every row with one value goes, or takes another that no row has had."""
        field = self.lot.choice([name for name, kind in FIELDS[self.table].items() if kind == "keyword"])
        value = self.shop.draw(self.table, self.lot, 0).get(field)
        rows = [(int(id), doc) for id, doc in self.docs.items() if doc and doc.get(field) == value][:3000]
        novel = self.lot.choice([None, f"{self.lot.choice('Amz')}{self.version}"])
        self.send({n: doc | {field: novel} if novel else None for n, doc in rows})

    def send(self, docs: dict[int, Doc | None]) -> None:
        self.version += 1
        for new in filter(None, docs.values()):
            if "floors" in new:
                # A query may divide by it wherever the store is live.
                new["floors"] = (new["floors"] or 1) if new.get("live") else 0
        left, lab = {str(number): doc for number, doc in docs.items()}, self.shop.lab
        while left:
            body, node = "", self.lot.choice(lab.nodes)
            for id, doc in left.items():
                action = {"_id": id, "version": self.version, "version_type": "external"}
                body += json.dumps({"delete" if doc is None else "index": action}) + "\n"
                body += "" if doc is None else json.dumps(doc) + "\n"
            status, reply = lab.call(node, "POST", f"/{self.index}/_bulk", body, 6)
            for item in reply["items"] if status == 200 else []:
                (result,) = item.values()
                if result["status"] == 409:
                    result = lab.call(node, "GET", f"/{self.index}/_doc/{result['_id']}", timeout=6)[1]
                if isinstance(result, dict) and "_seq_no" in result:
                    id = result["_id"]
                    change = Change(result["_seq_no"], id, self.docs.get(id), left.pop(id))
                    self.shop.history[self.table, self.shards, result["_shard"]].append(change)
                    self.docs[id] = change.after
            time.sleep(0.1 if left else 0)
