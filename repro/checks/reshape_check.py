"""reshape_check.py [SEED [SECONDS [FAULT,...]]]: switches an index back and forth between shapes, beside writers, readers and faults.

Each writer owns some documents, and holds every result and GET against its own model, versions and remembered deletes too. A chain of
writes to that index and to a plain one shows a torn cut. Readers go by plain queries, transactions, cuts' ids, cut keys and searches.
"""

import collections
import json
import random
import sys
import time
from collections.abc import Callable
from typing import Any

from lib import Cluster, Pg, say, spawn
from lib.links import Links
from lib.verdict import end, must

SEED = int(sys.argv[1]) if sys.argv[1:] else 1
SECONDS = int(sys.argv[2]) if sys.argv[2:] else 120
FAULTS = (sys.argv[3] if sys.argv[3:] else "none,delay,deaf,pause,split,kill").split(",")
OWNERS, OWNED, BURIED = 3, 40, 30
PAIR = "SELECT (SELECT max(n) FROM {} WHERE kind = 'chain'), (SELECT max(n) FROM plain)"
Model = dict[str, tuple[int, dict[str, Any] | None]]

links = Links(3)
faults: list[str] = []
counts: collections.Counter[str] = collections.Counter()
models: list[Model] = [{} for _ in range(OWNERS)]
running = True
acknowledged = 0


def wrong(kind: str, *evidence: object) -> None:
    faults.append(kind)
    if faults.count(kind) <= 3:
        say("WRONG", kind, *(str(each)[:400] for each in evidence))


def failed(what: str, reply: object) -> None:
    counts[f"{what} failed: {''.join(each for each in str(reply)[:130] if not each.isdigit())}"] += 1
    time.sleep(0.1)


def persist(lot: random.Random, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    while (reply := c.call(lot.randrange(3), method, path, body, timeout=25))[0] not in (200, 201, 404):
        failed(method, reply)
    return reply


def own(owner: int) -> None:
    """After a write of unknown fate the document is given up, since that write may still land."""
    lot, model = random.Random(SEED * 10 + owner), models[owner]
    ids, fresh = [f"{owner}-{n}" for n in range(OWNED)], OWNED
    while running:
        writes: list[tuple[str, str, dict[str, Any]]] = [
            (
                lot.choice(["index", "update", "update", "delete", "create"]),
                lot.choice(ids),
                {lot.choice(["n", "m"]): lot.randrange(10**9), "pad": "x" * lot.choice([0, 0, 0, 60_000])},
            )
            for _ in range(lot.choice([1, 5, 5, 60]))
        ]
        lines = [
            json.dumps(line)
            for action, name, doc in writes
            for line in ({action: {"_id": name}}, {"update": {"doc": doc}, "delete": None}.get(action, doc))
            if line is not None
        ]
        status, reply = c.call(
            lot.randrange(3), "POST", f"/{lot.choice(['t', 'alias'])}/_bulk", "\n".join(lines) + "\n"
        )
        items = [next(iter(item.values())) for item in reply["items"]] if status == 200 else []
        unknown = set()
        for (action, name, doc), item in zip(writes, items or [{"status": status}] * len(writes), strict=True):
            if item["status"] == 0 or item["status"] >= 500:
                unknown.add(name)
            elif name not in unknown and items and item["status"] != 429:
                follow(model, action, name, doc, item)
        for name in sorted(unknown):
            model.pop(name, None)
            ids[ids.index(name)], fresh = f"{owner}-{fresh}", fresh + 1
        compare(lot, model, lot.choice(ids))
        time.sleep(0.03)


def follow(model: Model, action: str, name: str, doc: dict[str, Any], item: dict[str, Any]) -> None:
    version, old = model.get(name, (0, None))
    if old is None:
        expected = 404 if action in ("update", "delete") else 201
    else:
        expected = 409 if action == "create" else 200
    counts["writes"] += 1
    if item["status"] != expected or (expected < 300 and item["_version"] != version + 1):
        wrong("a write's result", action, version, expected, item)
    if item["status"] < 300:
        model[name] = (item["_version"], {"update": (old or {}) | doc, "delete": None}.get(action, doc))


def compare(lot: random.Random, model: Model, name: str) -> None:
    version, doc = model.get(name, (0, None))
    found = persist(lot, "GET", f"/t/_doc/{name}")[1]
    if found.get("_source") != doc or (doc is not None and found["_version"] != version):
        wrong("GET", name, version, found)


def chain() -> None:
    global acknowledged
    lot, n = random.Random(SEED), 0
    while running:
        n += 1
        persist(lot, "PUT", f"/t/_doc/chain-{n % 7}?version={n}&version_type=external_gte", {"kind": "chain", "n": n})
        persist(lot, "PUT", f"/plain/_doc/1?version={n}&version_type=external_gte", {"n": n})
        acknowledged = n


def judge(way: str, pair: list[Any], least: int = 0) -> None:
    first, second = (int(each or 0) for each in pair)
    counts[way] += 1
    if first - second not in (0, 1) or second < least:
        wrong(f"a torn or stale cut by {way}", pair, least)


def query(node: int) -> None:
    lot = random.Random(SEED + node)
    earlier: collections.deque[Any] = collections.deque(maxlen=60)
    while running:
        pair, least, way = PAIR.format(lot.choice(["t", "alias", "seen"])), acknowledged, lot.randrange(5)
        then = lot.choice(earlier) if earlier and way == 2 else None
        options: dict[str, Any] = {1: {"freshness": "latest"}, 3: {"cut_key": "board"}}.get(way, {})
        status, reply = c.sql(node, pair, timeout=20, **({"cut": then["cut"]["id"]} if then else options))
        if status != 200 or not isinstance(reply, dict):
            failed(f"query {way}", reply)
        elif then and then["rows"] != reply["rows"]:
            wrong("one cut gave two answers", then, reply)
        else:
            judge(f"query {way}", reply["rows"][0], least * (way == 1))
            earlier.append(reply)
        time.sleep(0.02)


def search(node: int) -> None:
    while running:
        body = {"size": 1, "sort": [{"n": "desc"}], "query": {"term": {"kind": "chain"}}}
        least = acknowledged
        status, reply = c.call(node, "POST", "/t/_search?freshness=latest", body, timeout=20)
        if status != 200:
            failed("search", reply)
        elif least and max((hit["_source"]["n"] for hit in reply["hits"]["hits"]), default=0) < least:
            wrong("a stale search", least, reply)
        time.sleep(0.1)


def transact(node: int) -> None:
    lot = random.Random(SEED - node)
    while running:
        try:
            connection = Pg(c, node)
            connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
            second = connection.query("SELECT max(n) FROM plain")
            for _ in range(3):
                time.sleep(lot.random())
                first = connection.query(
                    f"SELECT max(n) FROM {lot.choice(['t', 'alias', 'seen'])} WHERE kind = 'chain'"
                )
                if isinstance(first, str) or isinstance(second, str):
                    failed("transaction", second if isinstance(second, str) else first)
                    break
                judge("transaction", [first[0][0], second[0][0]])
        except OSError:
            time.sleep(1)


def switch() -> None:
    """Ends each reshape after a few switches, and begins another. A short max_pause has attempts given up."""
    lot = random.Random(SEED)
    while running:
        shards = lot.randrange(1, 7)
        shape = {"number_of_shards": shards, "number_of_groups": lot.randint(1, min(shards, 2))}
        body = {"settings": shape, "max_pause": lot.choice(["400ms", "750ms", "3s"])}
        c.call(lot.randrange(3), "POST", "/t/_reshape", body)
        for ask in ["_switch", "_revert", "_switch", "_revert", "_switch"][: lot.randint(2, 5)]:
            c.call(lot.randrange(3), "POST", f"/t/_reshape/{ask}", timeout=20)
            for _ in range(100):
                status, now = c.call(lot.randrange(3), "GET", "/t/_reshape", timeout=5)
                if not running or status == 404 or (status == 200 and now["stage"] in ("keeping", "stopped")):
                    break
                time.sleep(0.2)
            if status == 200:
                counts[f"reshape: {now['stage']} {now['problem']}"] += 1
                if now["stage"] == "stopped":
                    wrong("a reshape stopped", now)
            time.sleep(lot.random() * 2)
        c.call(lot.randrange(3), "DELETE", "/t/_reshape", timeout=20)


def harm(lot: random.Random, fault: str) -> None:
    node = lot.randrange(3)
    others = [other for other in range(3) if other != node]
    say(fault, node)
    if fault in ("delay", "deaf"):
        links.delay = {(other, node): 0.3 if fault == "delay" else 1.2 for other in others}
    elif fault == "split":
        links.split([node], others)
    elif fault != "none":
        c.signal(node, "STOP" if fault == "pause" else "KILL")
    time.sleep(lot.uniform(2, 6) if fault in ("pause", "split", "kill") else 12)
    links.heal()
    if fault == "pause":
        c.signal(node, "CONT")
    elif fault == "kill":
        c.start(node)
    c.green()
    time.sleep(3)


def guarded(client: Callable[..., None], *args: int) -> None:
    try:
        client(*args)
    except Exception as failure:
        wrong("a client broke", client.__name__, repr(failure))
        raise


with Cluster(3, "700m") as c:
    c.create("t", 3, {"kind": "keyword", "n": "long", "m": "long"})
    c.create("plain", 1, {"n": "long"})
    must("alias", c.call(0, "POST", "/_aliases", {"actions": [{"add": {"index": "t", "alias": "alias"}}]}))
    Pg(c, 0).query("CREATE VIEW seen AS SELECT * FROM t")
    for n in range(BURIED):
        c.call(0, "DELETE", f"/t/_doc/buried-{n}?version=9&version_type=external")
    threads = [spawn(guarded, client, n) for client in (own, query, search, transact) for n in range(3)]
    threads += [spawn(guarded, chain), spawn(guarded, switch)]
    began, dice, dealt = time.time(), random.Random(SEED), 0
    while time.time() - began < SECONDS:
        harm(dice, FAULTS[dealt % len(FAULTS)])
        dealt += 1
    running = False
    for thread in threads:
        thread.join()
    for n in range(BURIED):
        if c.call(0, "PUT", f"/t/_doc/buried-{n}?version=8&version_type=external", {"n": 0})[0] != 409:
            wrong("a remembered delete was forgotten", n)
    rows = {row[0]: row[1:] for row in c.sql(0, "SELECT _id, n, m FROM t", freshness="latest")[1]["rows"]}
    for each in models:
        for name, (_, doc) in each.items():
            compare(dice, each, name)
            if rows.get(name) != (doc and [doc.get("n"), doc.get("m")]):
                wrong("the last rows", name, rows.get(name))

for what, count in sorted(counts.items()):
    say(count, what)
if faults:
    end(f"BUG: {dict(collections.Counter(faults))}", 1)
if not counts["reshape: keeping None"]:
    end("could not stage: no switch was made", 2)
end("ok", 0)
