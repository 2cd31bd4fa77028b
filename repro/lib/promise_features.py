"""The clients of `promise_check.py --beside features`: nested tables, money, joins on keywords, several queries at one
cut, cuts by id, searches, templates and deletes by a query. Their writes and answers join the record of the others."""

import collections
import json
import random
import threading
from collections.abc import Callable
from typing import Any

from lib.promise_lab import Http, now, spawn

# Each index's documents at a cut, as id: (sequence number, source).
State = dict[str, dict[str, tuple[int, Any]]]
Rows = list[list[Any]]

SELLERS, PAGE = 60, 80
MONEY = {"type": "scaled_float", "scaling_factor": 100}
LONG, KEYWORD = {"type": "long"}, {"type": "keyword"}
LINES = {"type": "nested", "properties": {"sku": KEYWORD, "price": MONEY}}
FEATURE_INDICES = {
    "orders": {"tok": LONG, "seller": KEYWORD, "note": {"type": "text"}, "lines": LINES},
    "sellers": {"tok": LONG, "name": KEYWORD, "r": LONG},
}


def cents(line: dict[str, Any]) -> int:
    return round(line["price"] * 100)


def sold(state: State, least: int) -> list[tuple[Any, Any]]:
    by_name = collections.defaultdict(list)
    for _, seller in state["sellers"].values():
        if seller["r"] >= least:
            by_name[seller["name"]].append(seller)
    return [(order, seller) for _, order in state["orders"].values() for seller in by_name[order["seller"]]]


def grouped(pairs: list[tuple[Any, int]]) -> Rows:
    groups = collections.defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return [[key, len(values), sum(values)] for key, values in groups.items()]


def dear(state: State, sku: int) -> Rows:
    return [
        [order["tok"]]
        for _, order in state["orders"].values()
        if any(line["sku"] == f"s{sku}" and cents(line) > 5000 for line in order["lines"])
    ]


# As QUERIES in promise_judge.py.
FEATURE_QUERIES: dict[str, tuple[str, Callable[[State, int], Rows]]] = {
    "by_seller": (
        "SELECT s.name, count(*), sum(o.tok)::bigint FROM orders o JOIN sellers s ON s.name = o.seller"
        " WHERE s.r >= {} GROUP BY 1",
        lambda state, least: grouped([(s["name"], o["tok"]) for o, s in sold(state, least)]),
    ),
    "revenue": (
        'SELECT s.r, count(*), (sum(l.price) * 100)::bigint FROM orders o JOIN "orders.lines" l USING (_id)'
        " JOIN sellers s ON s.name = o.seller WHERE s.r >= {} GROUP BY 1",
        lambda state, least: grouped([(s["r"], cents(line)) for o, s in sold(state, least) for line in o["lines"]]),
    ),
    "dear": (
        'SELECT tok FROM orders o WHERE EXISTS (SELECT FROM "orders.lines" l'
        " WHERE l._id = o._id AND sku = 's{}' AND price > 50)",
        dear,
    ),
}


def document(index: str, lot: random.Random) -> dict[str, Any]:
    # The keys drift, so that numberings keep meeting new ones.
    name = f"größe-{lot.randrange(SELLERS) + int(now() / 5)}"
    if index == "sellers":
        return {"name": name, "r": lot.randrange(5)}
    lines = [{"sku": f"s{lot.randrange(3)}", "price": lot.randrange(10000) / 100} for _ in range(lot.randrange(5))]
    return {"seller": name, "lines": lines, "note": f'"{lot.random()}"\n☃', "unmapped": [lot.random(), None]}


class Features:
    def __init__(self, clients: Any) -> None:
        self.clients, self.lab = clients, clients.lab
        self.named: collections.deque[tuple[float, Any]] = collections.deque(maxlen=100)

    def prepare(self) -> None:
        feed = {"settings": {"number_of_shards": 2}, "mappings": {"properties": {"old": LONG}}}
        bodies: dict[str, Any] = {"_index_template/feeds": {"index_patterns": ["feed*"], "template": feed}}
        for index, fields in FEATURE_INDICES.items():
            bodies[index] = {"settings": {"number_of_shards": 3}, "mappings": {"properties": fields}}
        for path, body in bodies.items():
            status, reply = self.lab.call(0, "PUT", f"/{path}", body)
            assert status == 200, reply

    def writer(self, _: None, lot: random.Random) -> None:
        """The only writer of its documents. It leaves one for good once it is unsure of it."""
        slots = [(index, str(self.clients.token())) for index in ["orders"] * 600 + ["sellers"] * SELLERS]
        live: set[tuple[str, str]] = set()
        while self.clients.think(0.05):
            http, chosen = Http(self.lab, lot.choice(self.lab.nodes)), lot.sample(range(len(slots)), 40)
            items = []
            for index, id in (slots[at] for at in chosen):
                doc = None if (index, id) in live and lot.random() < 0.1 else document(index, lot)
                items.append({"index": index, "id": id, "op": "index" if doc else "delete", "doc": doc})
            for at, write in zip(chosen, self.clients.bulk(http, items), strict=True):
                write["after"] = write["doc"]
                if "seq" in write:
                    (live.add if write["doc"] else live.discard)(slots[at])
                elif write["status"] == 0 or write["status"] >= 500:
                    self.clients.unsure.append(slots[at])
                    slots[at] = write["index"], str(self.clients.token())
            if (slot := lot.choice(slots)) in live:
                self.clients.get(http, *slot)
            http.close()

    def ask(self, query: dict[str, Any], path: str, body: dict[str, Any]) -> Any:
        """Gives the answer, or records the failure."""
        status, reply = self.lab.call(query["node"], "POST", path, body)
        query["t1"] = now()
        if status == 200:
            return reply
        self.clients.note("query", **query, error=f"{status} {str(reply)[:400]}")
        return None

    def answered(self, query: dict[str, Any], rows: Rows, cut: dict[str, Any]) -> None:
        self.clients.note("query", **query, rows=rows, cut=cut["seq_no"], age=cut["age_ms"])

    def panels(self, _: None, lot: random.Random) -> None:
        """All the queries in one request, and half the time at a cut that any node has named in the last 25 s."""
        while self.clients.think(0.05):
            arg = lot.randrange(3)
            query = dict(name="panels", arg=arg, node=lot.choice(self.lab.nodes), fresh="refresh", t0=now())
            texts = [{"query": text.format(arg)} for text, _model in FEATURE_QUERIES.values()]
            body = {"queries": texts, "explain_cut": True, "cache": lot.random() < 0.3}
            recent = [each for each in self.named if now() - each[0] < 25]
            named_at, pin = lot.choice(recent) if recent and lot.random() < 0.5 else (0, None)
            if pin:
                body["cut"] = pin["id"]
                query.update(how="by its id", began=named_at)
            reply = self.ask(query, "/_sql", body)
            if not reply:
                continue
            cut = reply["cut"]
            if pin:
                same = (cut["id"], cut["seq_no"]) == (pin["id"], pin["seq_no"])
                self.clients.fact("Q21", same, f"{cut} in place of {pin}", query["t0"])
            self.named.append((query["t0"], cut))
            for name, result in zip(FEATURE_QUERIES, reply["results"], strict=True):
                also = "Q20" + " Q21" * bool(pin) + " Q23" * (name != "by_seller") + " Q24" * (name == "revenue")
                self.answered({**query, "name": name, "also": also}, result["rows"], cut)

    def searcher(self, _: None, lot: random.Random) -> None:
        """Pages through the matches of `dear`, each page on any node."""
        while self.clients.think(0.2):
            sku, began = lot.randrange(3), now()
            cut: Any = None
            tests = [{"term": {"lines.sku": f"s{sku}"}}, {"range": {"lines.price": {"gt": 50}}}]
            nested = {"nested": {"path": "lines", "query": {"bool": {"filter": tests}}}}
            body = {"query": nested, "sort": ["_id"], "size": PAGE}
            rows: Rows = []
            while True:
                query = dict(name="dear", arg=sku, node=lot.choice(self.lab.nodes), how="search", t0=began, also="Q22")
                path = "/orders/_search?explain_cut=true" + (f"&cut={cut['id']}" if cut else "")
                reply = self.ask(query, path, body)
                if not reply:
                    break
                cut, hits = cut or reply["cut"], reply["hits"]["hits"]
                rows += [[hit["_source"]["tok"]] for hit in hits]
                if len(hits) < PAGE:
                    self.answered(query, rows, cut)
                    break
                body["search_after"] = hits[-1]["sort"]

    def save(self, node: int, index: str, docs: dict[str, int], statuses: dict[str, int]) -> None:
        lines = [line for id, old in docs.items() for line in ({"index": {"_id": id}}, {"old": old})]
        status, reply = self.lab.call(node, "POST", f"/{index}/_bulk", "".join(json.dumps(x) + "\n" for x in lines))
        for at, id in enumerate(docs):
            statuses[id] = reply["items"][at]["index"]["status"] if status == 200 else status

    def feeder(self, _: None, lot: random.Random) -> None:
        while self.clients.pause(lot.uniform(3, 8)):
            index = f"feed{self.clients.token()}"
            self.feed(index, lot)
            if self.lab.call(lot.choice(self.lab.nodes), "DELETE", f"/{index}")[0] not in (200, 404):
                self.clients.note("abandoned", index=index)

    def feed(self, index: str, lot: random.Random) -> None:
        """Three bulks race to create the index. Then its old documents are deleted, while some cease to be old."""
        t0, fact = now(), self.clients.fact
        first: dict[str, int] = {}
        again: dict[str, int] = {}
        bulks = [{f"{bulk}.{i}": i % 2 for i in range(40)} for bulk in range(3)]
        for thread in [spawn(self.save, lot.choice(self.lab.nodes), index, docs, first) for docs in bulks]:
            thread.join()
        refusals = {status for status in first.values() if 400 <= status < 500 and status != 429}
        fact("M9", not refusals, f"the first writes to {index} got {refusals}", t0)
        saved = {id: old for docs in bulks for id, old in docs.items() if first[id] == 201}
        renewed = {id: 0 for id, old in saved.items() if old and lot.random() < 0.3}
        if not renewed:
            return
        racing = threading.Timer(lot.uniform(0, 2), self.save, (lot.choice(self.lab.nodes), index, renewed, again))
        racing.start()
        path = f"/{index}/_delete_by_query?conflicts=proceed&scroll_size=10&requests_per_second=20"
        status, outcome = self.lab.call(lot.choice(self.lab.nodes), "POST", path, {"query": {"term": {"old": 1}}})
        racing.join()
        text = f"SELECT _id, old FROM {index}"
        while (read := self.lab.sql(lot.choice(self.lab.nodes), text, freshness="latest"))[0] != 200:
            fact("M9", read[0] not in (400, 404), f"{index} lacks its template's field, or is gone: {read}", t0)
            if read[0] in (400, 404) or not self.clients.pause(1):
                return
        left = {row[0] for row in read[1]["rows"]}
        kept = {id for id, old in saved.items() if not old or again.get(id) in (200, 201)}
        matched = {id for id, old in saved.items() if old and id not in renewed}
        story = f"in {index}, after {status} {str(outcome)[:300]}"
        fact("W17", kept <= left, f"{kept - left} are gone {story}", t0)
        if status == 200:
            fact("W17", not matched & left, f"{matched & left} are left {story}", t0)
        elif status != 0 and not (isinstance(outcome, dict) and "deleted" in outcome):
            fact("W17", matched <= left, f"{matched - left} are gone {story}", t0)
