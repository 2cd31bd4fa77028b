"""The clients of `promise_check.py --beside features,kept`: named cuts, saved views, and joins that give rows by their
keywords. They read what the writer of promise_features.py writes."""

import random
from collections.abc import Callable
from typing import Any, NamedTuple

from lib.promise_features import FEATURE_INDICES, FEATURE_QUERIES, Features, Rows, State, sold
from lib.promise_lab import now


def latest(state: State, least: int) -> Rows:
    return sorted(([o["tok"], s["tok"], s["name"]] for o, s in sold(state, least)), reverse=True)[:15]


def of_few_orders(state: State, remainder: int) -> Rows:
    rows: Rows = []
    for _, order in state["orders"].values():
        if order["tok"] % 16 == remainder:
            found = [[s["name"], s["tok"]] for _, s in state["sellers"].values() if s["name"] == order["seller"]]
            rows += [[order["tok"], *seller] for seller in found or [[None, None]]]
    return rows


# As QUERIES in promise_judge.py.
KEPT_QUERIES: dict[str, tuple[str, Callable[[State, int], Rows]]] = FEATURE_QUERIES | {
    "latest": ("SELECT tok, seller_tok, name FROM sales WHERE r >= {} ORDER BY 1 DESC, 2 DESC LIMIT 15", latest),
    "export": (
        "SELECT tok, seller_tok, name FROM sales WHERE r >= {}",
        lambda state, least: [[o["tok"], s["tok"], s["name"]] for o, s in sold(state, least)],
    ),
    "few": (
        "SELECT o.tok, s.name, s.tok FROM orders o LEFT JOIN sellers s ON s.name = o.seller WHERE o.tok % 16 = {}",
        of_few_orders,
    ),
}
SALES = "SELECT o.tok, s.tok AS seller_tok, s.name, s.r FROM orders o JOIN sellers s ON s.name = o.seller"


class Named(NamedTuple):
    name: str
    id: str
    asked: float


class Kept(Features):
    def __init__(self, clients: Any) -> None:
        super().__init__(clients)
        self.cuts: list[Named] = []
        self.numbers: dict[tuple[str, str], list[int]] = {}

    def prepare(self) -> None:
        status, reply = self.lab.sql(0, f"CREATE VIEW sales AS {SALES}")
        assert status == 200, reply

    def namer(self, _: None, lot: random.Random) -> None:
        """Keeps its first cut throughout, and the two newest."""
        while self.clients.pause(lot.uniform(3, 8)):
            name, t0 = f"c{self.clients.token()}", now()
            body = {"indices": list(FEATURE_INDICES)}
            status, reply = self.lab.call(lot.choice(self.lab.nodes), "PUT", f"/_cuts/{name}", body)
            if status == 200:
                self.cuts.append(Named(name, reply["id"], t0))
            if len(self.cuts) > 3:
                old = self.cuts.pop(1).name
                if self.lab.call(lot.choice(self.lab.nodes), "DELETE", f"/_cuts/{old}")[0] == 200:
                    after = self.lab.sql(lot.choice(self.lab.nodes), "SELECT count(*) FROM orders", cut=old)
                    self.clients.fact("N4", after[0] != 200, f"{old} was deleted, and gave {after}")

    def reader(self, _: None, lot: random.Random) -> None:
        """Half the time at a named cut."""
        while self.clients.think(0.03):
            name, arg = lot.choice(list(KEPT_QUERIES)), lot.randrange(3)
            cut = lot.choice(list(self.cuts)) if self.cuts and lot.random() < 0.5 else None
            text = KEPT_QUERIES[name][0].format(arg)
            query: dict[str, Any] = dict(name=name, arg=arg, node=lot.choice(self.lab.nodes), fresh="refresh", t0=now())
            query["also"] = "V1 " * ("sales" in text) + "N2" * bool(cut)
            if cut:
                query.update(how="at a named cut", named=cut.asked)
            options = {"cut": cut.name} if cut else {}
            status, reply = self.lab.sql(query["node"], text, explain_cut=True, **options)
            query["t1"] = now()
            if status == 200:
                self.answered(query, reply["rows"], reply["cut"])
                if cut:
                    self.clients.fact("N2", self.is_same(cut, reply["cut"]), f"{cut} became {reply['cut']}")
            elif not cut or cut in self.cuts:
                self.clients.note("query", **query, error=f"{status} {str(reply)[:400]}")

    def is_same(self, cut: Named, reported: dict[str, Any]) -> bool:
        return reported["id"] == cut.id and all(
            self.numbers.setdefault((cut.name, index), numbers) == numbers
            for index, numbers in reported["seq_no"].items()
        )

    def redefiner(self, _: None, lot: random.Random) -> None:
        """Replaces a view through one node, and reads it on three. After an unknown outcome it takes a new name."""
        view = "v0"
        while self.clients.pause(lot.uniform(1, 4)):
            token = self.clients.token()
            text = f"CREATE OR REPLACE VIEW {view} AS SELECT {token} AS token, count(*) FROM idle"
            if self.lab.sql(lot.choice(self.lab.nodes), text)[0] != 200:
                view = f"v{token}"
                continue
            for node in lot.choices(self.lab.nodes, k=3):
                status, reply = self.lab.sql(node, f"SELECT * FROM {view}", 5)
                if status in (200, 400, 404):
                    held = status == 200 and reply["rows"] == [[token, 100]]
                    self.clients.fact("V2", held, f"n{node} gave {status} {str(reply)[:300]} after {text}")
