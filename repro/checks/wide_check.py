"""Load with the newer requests under overlapping faults. It records what clients send and get back; wide_judge.py replays that in SQLite.

    PRODUCT=... SCRATCH=... PORT=... PYTHONPATH=$PRODUCT/repro python3 wide_check.py --seed 1 --nodes 3 --duration 400 [--opts=-D...] [--faults a,b]
    python3 wide_judge.py $SCRATCH/wide-1-$PORT/record

Needs root, as promise_lab.py does. Random joins of three changing indices and a nested table are read plainly, at cuts by id, at named cuts,
through views, aliases, cursors, COPY, transactions and searches, while fields are mapped late and documents are deleted by a query.
Beside them run racing external versions, a moving alias, and rolling indices from a template with dynamic fields.
"""

import argparse
import collections
import glob
import itertools
import json
import os
import pickle
import random
import threading
import time
import traceback
from typing import Any, cast

from lib.promise_lab import Lab, Pg, PgError, enter, now, say, sh, spawn

p = argparse.ArgumentParser()
p.add_argument("--seed", type=int, default=1)
p.add_argument("--nodes", type=int, default=3)
p.add_argument("--heap", default="1g")
p.add_argument("--duration", type=int, default=300)
p.add_argument("--opts", default="-Dcutline.cores=2")
p.add_argument("--faults", default="")
p.add_argument("--orders", type=int, default=30000)
p.add_argument("--pace", type=float, default=1)
p.add_argument("--writes", type=float, default=1)
p.add_argument("--rebuild", default="15s")
p.add_argument("--without", default="")
args = p.parse_args()
enter()
import gc  # noqa: E402

gc.disable()
lab = Lab(args.nodes, args.heap, args.opts, flags=["--rebuild-after", args.rebuild], name=f"wide-{args.seed}")
lab.found()
record: list[Any]
record, tokens, running = [], itertools.count(1), True


def note(kind: Any, **more: Any) -> Any:
    more["kind"] = kind
    record.append(more)
    return more


def fact(promise: Any, held: Any, text: str, t: Any = None) -> None:
    note("fact", promise=promise, held=bool(held), text="" if held else text, t0=now() if t is None else t)
    held or say("FACT", promise, text[:500])


def pause(seconds: float) -> Any:
    end = now() + seconds
    while running and now() < end:
        time.sleep(max(0, min(0.1, end - now())))
    return running


L, K = {"type": "long"}, {"type": "keyword"}
FIELDS = {
    "o": dict(
        tok=L,
        sk=K,
        pid=L,
        amt=L,
        st=K,
        qty={"type": "integer"},
        price={"type": "scaled_float", "scaling_factor": 100},
        memo=K,
        doom=L,
        lines={"type": "nested", "properties": dict(sku=K, pid=L, n=L)},
    ),
    "s": dict(tok=L, sk=K, cc=K, r=L, cat=K, name=K),
    "p": dict(tok=L, pid=L, sk=K, kind=K, cost=L),
}
SIZES = {"o": args.orders, "s": args.orders // 12, "p": args.orders // 30}
LATE = [(i, f"{k}{n}") for n in range(3) for i in "os" for k in ("ln", "lk")]
mapped: dict[Any, Any] = {}  # (index, field): when it was acknowledged


def document(index: str, lot: Any) -> Any:
    def maybe(v: Any, p: Any = 0.04) -> Any:
        return None if lot.random() < p else v

    drift = int(now() * 2)

    def sk() -> Any:
        return maybe(
            f"d{lot.randrange(12) if lot.random() < 0.03 and index == 'o' else lot.randrange(SIZES['s']) + drift}.example"
        )

    def pid() -> Any:
        return maybe(lot.randrange(SIZES["p"]) + drift // 4)

    def wide(n: Any) -> Any:
        return (
            lot.randrange(n)
            if lot.random() > 0.001
            else lot.choice([-1, 1]) * lot.randrange(1 << min(40, 10 + int(now() / 10)))
        )

    if index == "o":
        d = dict(
            sk=sk(),
            pid=pid(),
            amt=maybe(wide(1000)),
            st=maybe(f"st{lot.randrange(4) if lot.random() > 0.01 else int(now() / 20)}"),
            qty=maybe(lot.randrange(20)),
            price=maybe(lot.randrange(100000) / 100),
            memo=maybe("m" * lot.choice([0, 1, 5, 30]) + str(lot.randrange(5000))),
            lines=[
                dict(sku=maybe(f"k{lot.randrange(6)}"), pid=pid(), n=maybe(lot.randrange(9)))
                for _ in range(lot.choice([0, 1, 1, 2, 3]))
            ],
        )
    elif index == "s":
        d = dict(
            sk=sk(),
            cc=maybe(f"c{lot.randrange(12)}"),
            r=maybe(lot.randrange(6)),
            cat=maybe(f"cat{lot.randrange(8) + int(now() / 40)}"),
            name=f"n{lot.randrange(10**6)}",
        )
    else:
        d = dict(pid=pid(), sk=sk(), kind=maybe(f"kind{lot.randrange(5)}"), cost=maybe(wide(100)))
    for i, f in LATE:
        if i == index:
            d[f] = maybe(lot.randrange(10) if f[1] == "n" else f"v{lot.randrange(10)}", 0.3)
    return {k: v for k, v in d.items() if v is not None or lot.random() < 0.5}


def bulk(node: Any, items: Any, timeout: float = 40) -> Any:
    lines = []
    for w in items:
        lines.append({w["op"]: {"_index": w.get("via", w["index"]), "_id": w["id"], **w.get("meta", {})}})
        if w["op"] != "delete":
            lines.append({"doc": w["patch"]} if w["op"] == "update" else w["doc"])
    t0 = now()
    status, reply = lab.call(node, "POST", "/_bulk", "".join(json.dumps(x) + "\n" for x in lines), timeout)
    t1 = now()
    for at, w in enumerate(items):
        r = reply["items"][at][w["op"]] if status == 200 else {"status": status}
        w.update(kind="write", node=node, t0=t0, t1=t1, status=r["status"])
        if "_seq_no" in r and "error" not in r:
            w.update(seq=r["_seq_no"], shard=r["_shard"], version=r["_version"], index=r["_index"])
        elif status == 200:
            w["error"] = str(r.get("error"))[:200]
        record.append(w)
    return items


def unsure(w: Any) -> Any:
    return w["status"] == 0 or w["status"] >= 500


loaded = threading.Barrier(4)
doomed: list[Any] = []


def writer(lot: Any, share: Any = 3) -> None:
    slots = [(i, f"{i}{next(tokens)}") for i in "osp" for _ in range(SIZES[i] // share)]
    state: dict[Any, Any] = {}
    by = {i: [at for at, s in enumerate(slots) if s[0] == i] for i in "osp"}

    def go(chosen: Any, first: Any = False) -> None:
        items = []
        for at in chosen:
            index, id = slots[at]
            doc = document(index, lot) | {"tok": next(tokens)}
            w = dict(index=index, id=id, op="index", doc=doc)
            draw = lot.random()
            if id in state and draw < 0.1:
                w.update(op="delete", doc=None)
            elif id in state and draw < 0.5:
                w["patch"] = {k: doc[k] for k in ["tok", lot.choice(list(doc))]}
                w.update(op="update", doc=state[id] | w["patch"])
            elif index == "o" and draw > 0.97 and not first:
                doc["doom"] = lot.randrange(3)
            if lot.random() < 0.2:
                w["via"] = "al_" + index
            items.append(w)
        for at, w in zip(chosen, bulk(lot.choice(lab.nodes), items), strict=False):
            if "seq" in w:
                state.pop(w["id"], None) if w["doc"] is None else state.update({w["id"]: w["doc"]})
            if unsure(w) or "seq" in w and "doom" in (w["doc"] or ()):
                state.pop(w["id"], None)
                slots[at] = w["index"], f"{w['index']}{next(tokens)}"

    for at in range(0, len(slots), 1000):
        go(range(at, min(at + 1000, len(slots))), True)
    loaded.wait()
    while pause(lot.expovariate(args.writes / 0.12)):
        burst = 12 if lot.random() < 0.01 else 1
        go(
            [
                at
                for i, n in (("o", 40), ("s", 6), ("p", 2))
                for at in lot.sample(by[i], min(len(by[i]), lot.randrange(n * burst + 1)))
            ]
            or by["o"][:1]
        )


def sweeper(lot: Any) -> None:
    while pause(lot.uniform(1, 5)):
        k, node, t0 = lot.randrange(3), lot.choice(lab.nodes), now()
        status, r = lab.call(
            node,
            "POST",
            f"/{lot.choice(['o', 'al_o'])}/_delete_by_query?scroll_size={lot.choice([5, 50, 1000])}",
            {"query": {"term": {"doom": k}}},
            90,
        )
        note("sweep", k=k, node=node, t0=t0, t1=now(), status=status, reply=r)


# Statements that mean the same in SQLite
def statement(lot: Any, by: Any = None, large: Any = False) -> Any:
    late = [k for k, t in list(mapped.items()) if by is None or t < by]
    c = lot.choice
    n = lot.randrange

    def test(t: Any) -> Any:
        own = [
            f"{t}.{f} = {n(10)}" if f[1] == "n" else f"{t}.{f} {c(['=', '>='])} 'v{n(10)}'" for i, f in late if i == t
        ]
        if own and lot.random() < 0.25:
            return c(own)
        return c(
            {
                "o": [
                    f"o.st = 'st{n(5)}'",
                    f"o.amt > {n(1000)}",
                    f"o.qty BETWEEN {n(10)} AND {10 + n(10)}",
                    "o.amt IS NULL",
                    f"o.st IN ('st0', 'st{n(30)}')",
                    f"o.price < {n(1000)}.005",
                    "o.amt < 0",
                    f"o.st <> 'st{n(4)}'",
                ],
                "s": [
                    f"s.cc = 'c{n(12)}'",
                    f"s.r >= {n(6)}",
                    f"s.cc = 'c{n(12)}' AND s.r >= {n(5)}",
                    f"s.cc IN ('c{n(12)}', 'c{n(12)}')",
                    f"s.cat = 'cat{n(14)}'",
                    "s.r IS NULL",
                    f"(s.r = {n(6)} OR s.cc = 'c1')",
                    f"s.name < 'n{n(10, 30)}'",
                ],
                "p": [f"p.kind = 'kind{n(5)}'", f"p.cost < {n(100)}"],
                "l": [f"l.sku = 'k{n(6)}'", f"l.n > {n(8)}"],
            }[t]
        )

    ORD, S, P = (c([t, t, f"al_{t} {t}"]) for t in "osp")
    LN = '"o.lines" l'
    shapes = (
        [(f"{ORD} JOIN {S} ON o.sk = s.sk", "os")] * 6
        + [(f"{ORD} JOIN {P} ON o.pid = p.pid", "op")] * 2
        + [(f"{ORD} JOIN {S} ON o.sk = s.sk JOIN {P} ON p.pid = o.pid", "osp")] * 2
        + [
            (f"{ORD} JOIN {P} ON o.pid = p.pid JOIN {S} ON s.sk = p.sk", "ops"),
            (f"{ORD} JOIN {LN} ON l._id = o._id JOIN {S} ON s.sk = o.sk", "ols"),
            (f"{LN} JOIN {P} ON p.pid = l.pid", "lp"),
            (f"{S} LEFT JOIN {ORD} ON o.sk = s.sk AND {test('o')}", "os"),
            (f"{P} JOIN {S} ON p.sk = s.sk", "ps"),
            (f"{ORD} JOIN good s ON o.sk = s.sk", "os"),
            (ORD, "o"),
            (ORD, "o"),
            (S, "s"),
        ]
    )
    source, ts = c(shapes)
    where = [
        test(t) for t in ts if lot.random() < (0.9 if t == ts[-1] else 0.4) and not ("LEFT" in source and t == "o")
    ]
    if ts == "o":
        where.append(
            c(
                [
                    f"o.sk IN (SELECT s.sk FROM {S} WHERE {test('s')})",
                    f"NOT EXISTS (SELECT 1 FROM {S} WHERE s.sk = o.sk AND {test('s')})",
                    f"EXISTS (SELECT 1 FROM {LN} WHERE l._id = o._id AND {test('l')})",
                ]
            )
        )
    if ts == "s":
        where.append(f"{c(['', 'NOT '])}EXISTS (SELECT 1 FROM {ORD} WHERE s.sk = o.sk AND {test('o')})")
    keys = [
        k
        for t in ts
        for k in {"o": ["o.st", "o.qty"], "s": ["s.cat", "s.cc", "s.r"], "p": ["p.kind"], "l": ["l.sku"]}[t]
    ] + [f"{i}.{f}" for i, f in late if i in ts][-2:]
    nums = [
        k
        for t in ts
        for k in {"o": ["o.tok", "o.amt", "o.amt", "o.qty"], "s": ["s.tok"], "p": ["p.cost"], "l": ["l.n"]}[t]
    ]

    def aggregate() -> Any:
        return c(
            [f"sum({c(nums)})"] * 5
            + [f"min({c(nums)})", f"max({c(nums)})", f"count({c(keys)})", f"count(DISTINCT {c(keys)})"]
            + ["CAST(round(sum(o.price) * 100) AS bigint)"] * ("o" in ts)
        )

    form = "rows" if large else c(["total", "group", "group", "group", "top", "top", "groups", "rows"])
    if form == "rows" and not large:
        where.append(f"{c(nums[:1])} % 7 = {n(7)}")
    if form == "rows" and ts[-1] in "sp":
        where.append(test(ts[-1]))
    body = f"FROM {source}" + (" WHERE " + " AND ".join(where) if where else "")
    if form == "total":
        return f"SELECT count(*), {aggregate()}, {aggregate()} {body}"
    if form == "group":
        g = lot.sample(keys, c([1, 1, 2]))
        return f"SELECT {', '.join(g)}, count(*), {aggregate()} {body} GROUP BY {', '.join(g)}"
    if form == "groups":
        g = c(
            [
                k
                for t in ts
                for k in {"o": ["o.sk", "o.pid"], "s": ["s.sk", "s.name"], "p": ["p.pid"], "l": ["l.pid"]}[t]
            ]
        )
        return f"SELECT {g}, {c(['count(*)', f'sum({c(nums)})'])} {body} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 NULLS LAST LIMIT {c([3, 10, 50])}"
    columns = [c(nums)] + lot.sample(
        keys + nums + ["o.memo", "o._id", "o._seq_no"] * ("o" in ts) + ["s.name", "s.sk"] * ("s" in ts), 3
    )
    text = f"SELECT {', '.join(columns)} {body}"
    return (
        text
        if form == "rows"
        else text
        + f" ORDER BY 1 {c(['ASC', 'DESC'])} NULLS {c(['FIRST', 'LAST', 'LAST'])}, 2 NULLS LAST, 3 NULLS LAST, 4 NULLS LAST LIMIT {c([1, 10, 100])}"
    )


named: list[Any]
recent: Any
recent, named = collections.deque(maxlen=400), []


def some_cut(lot: Any) -> Any:
    """(how, the option, since when it must be readable, its numbers if known, the time before which its fields were mapped)"""
    draw, young = lot.random(), [r for r in list(recent) if now() - r[0] < 27]
    if draw < 0.25 and named:
        cut = lot.choice(list(named))
        return "named", cut["name"], cut, cut["t0"]
    if draw < 0.45 and young:
        t, cut = lot.choice(young)
        return "id", cut["id"], dict(cut, t0=t), None
    return lot.choice(["plain", "plain", "latest"]), None, None, None


def answered(q: Any, rows: Any, cut: Any) -> None:
    if q["how"] != "named":
        recent.append((q["t0"], cut))
    note("answer", **q, t1=now(), rows=rows, cut=cut)


def failed(q: Any, error: Any) -> None:
    note("error", **q, t1=now(), error=str(error)[:400], gone=q["how"] == "named" and q["pin"] not in named)


def asker(lot: Any) -> None:
    favourites = [statement(lot) for _ in range(5)]
    while pause(lot.expovariate(args.pace / 0.15)):
        how, option, pin, by = some_cut(lot)
        texts = [
            lot.choice(favourites) if lot.random() < 0.3 else statement(lot, by)
            for _ in range(lot.choice([1, 1, 1, 3]))
        ]
        q = dict(how=how, pin=pin, node=lot.choice(lab.nodes), t0=now(), via="panels" if texts[1:] else "http")
        body = {
            "explain_cut": True,
            **({"cut": option} if option else {"freshness": "latest"} if how == "latest" else {}),
            **({"queries": [{"query": t} for t in texts]} if texts[1:] else {"query": texts[0]}),
        }
        status, r = lab.call(q["node"], "POST", "/_sql", body, 15)
        if status != 200:
            failed(q | {"sql": texts[0]}, f"{status} {r}")
            continue
        for text, result in zip(texts, r.get("results", [r]), strict=False):
            answered(q | {"sql": text}, result["rows"], r["cut"])


def session(lot: Any) -> None:
    """Cursors that are fetched from slowly, COPY, and transactions, all of which outlast faults."""
    while pause(lot.uniform(0.1, 1)):
        how, option, pin, by = some_cut(lot)
        via = lot.choice(["cursor", "hold", "txn", "txn", "copy"])
        q = dict(how=how, pin=pin, node=lot.choice(lab.nodes), t0=now(), via=via, sql="")
        c = None
        try:
            c = Pg(lab, q["node"], 90)
            c.query(
                f"SET cutline.cut = '{option}'"
                if option
                else f"SET cutline.freshness = {'latest' if how == 'latest' else 'refresh'}"
            )
            c.query(f"SET cutline.dynamic_filter_mode = {lot.choice(['auto', 'auto', 'exact', 'filter'])}")
            if via == "copy":
                q["sql"] = statement(lot, by, True)
                rows = c.query(f"COPY ({q['sql']}) TO STDOUT")
                answered(q, rows, c.last_cut())
            elif via == "txn":
                c.query("BEGIN ISOLATION LEVEL REPEATABLE READ")
                q["txn"] = next(tokens)
                for _ in range(lot.choice([3, 10])):
                    q["sql"] = statement(lot, by)
                    rows = c.query(q["sql"])
                    answered(q, rows, c.last_cut())
                    if not pause(lot.choice([0, 0.2, 1, 3, 12])):
                        break
            else:
                q["sql"] = lot.choice(
                    [
                        statement(lot, by, True),
                        "SELECT o.tok, s.tok, o.memo, s.name FROM o JOIN s ON o.sk = s.sk WHERE s.r >= 2",
                    ]
                )
                rows = []
                c.query("BEGIN")
                c.query(f"DECLARE c CURSOR {'WITH HOLD ' * (via == 'hold')}FOR {q['sql']}")
                cut = c.last_cut()
                if via == "hold":
                    c.query("COMMIT")
                for size in (1, 50, 500, 3000):
                    pause(lot.choice([0, 1, 5, 15]))
                    rows += c.query(f"FETCH {size} FROM c")
                answered(q, rows + c.query("FETCH ALL FROM c"), cut)
        except (OSError, PgError) as e:
            failed(q, repr(e))
        finally:
            c and c.close()


def searcher(lot: Any) -> None:
    while pause(lot.expovariate(args.pace / 0.4)):
        how, option, pin, by = some_cut(lot)
        st, sku, amt = f"st{lot.randrange(4)}", f"k{lot.randrange(6)}", lot.randrange(500, 990)
        q = dict(how=how, pin=pin, node=lot.choice(lab.nodes), t0=now(), via="search")
        query = {
            "bool": {
                "filter": [
                    {"range": {"amt": {"gte": amt}}},
                    {"nested": {"path": "lines", "query": {"term": {"lines.sku": sku}}}},
                ],
                "must_not": [{"term": {"st": st}}],
            }
        }
        where = f"""FROM o WHERE amt >= {amt} AND st IS NOT '{st}' AND EXISTS (SELECT 1 FROM "o.lines" l WHERE l._id = o._id AND sku = '{sku}')"""

        def path(cut: Any) -> Any:
            return f"/{lot.choice(['o', 'al_o'])}/_search?explain_cut=true" + (
                f"&cut={cut}" if cut else "&freshness=latest" * (how == "latest")
            )

        if lot.random() < 0.4:
            q["sql"] = f"SELECT qty, count(*), sum(amt) {where} AND qty IS NOT NULL GROUP BY 1"
            status, r = lab.call(
                q["node"],
                "POST",
                path(option),
                {
                    "query": query,
                    "size": 0,
                    "aggs": {"a": {"terms": {"field": "qty", "size": 30}, "aggs": {"m": {"sum": {"field": "amt"}}}}},
                },
                15,
            )
            answered(
                q,
                [[b["key"], b["doc_count"], int(b["m"]["value"])] for b in r["aggregations"]["a"]["buckets"]],
                r["cut"],
            ) if status == 200 else failed(q, f"{status} {r}")
            continue
        q["sql"] = f"SELECT _id, tok, _source {where} ORDER BY amt DESC, _id"
        body, rows, cut = (
            {"query": query, "size": 100, "sort": [{"amt": "desc"}, lot.choice(["_id", "_doc"])]},
            [],
            None,
        )
        if cast(list[Any], body["sort"])[1] == "_doc":
            q["sql"] = f"SELECT _id, tok, _source {where}"
        while True:
            q["node"] = lot.choice(lab.nodes)
            status, r = lab.call(q["node"], "POST", path(option or cut and cut["id"]), body, 15)
            if status != 200:
                failed(q, f"{status} {r}")
                break
            cut, hits = cut or r["cut"], r["hits"]["hits"]
            rows += [[h["_id"], h["_source"]["tok"], json.dumps(h["_source"], sort_keys=True)] for h in hits]
            if len(hits) < 100:
                answered(q, rows, cut)
                break
            body["search_after"] = hits[-1]["sort"]


def namer(lot: Any) -> None:
    while pause(lot.uniform(2, 8)):
        name, t0, body = f"c{next(tokens)}", now(), {"indices": list("osp")}
        young = [r for r in list(recent) if now() - r[0] < 25]
        earlier = lot.choice(young) if young and lot.random() < 0.4 else None
        if earlier:
            body["cut"] = earlier[1]["id"]
        node = lot.choice(lab.nodes)
        status, r = lab.call(node, "PUT", f"/_cuts/{name}", body)
        note("admin", what="name" + " earlier" * bool(earlier), node=node, t0=t0, t1=now(), status=status, reply=r)
        if status == 200:
            named.append(
                dict(
                    name=name, id=r["id"], t0=t0, earlier=bool(earlier), seq_no=earlier[1]["seq_no"] if earlier else {}
                )
            )
        if len(named) > 6:
            old = named.pop(lot.randrange(1, len(named) - 1))["name"]
            if lab.call(lot.choice(lab.nodes), "DELETE", f"/_cuts/{old}")[0] == 200:
                after = lab.sql(lot.choice(lab.nodes), "SELECT count(*) FROM o", 5, cut=old)
                fact("N4", after[0] != 200, f"{old} was deleted, and gave {after}")


def mapper(lot: Any) -> None:
    for index, field in LATE:
        pause(args.duration / (len(LATE) + 3))
        while (
            running
            and lab.call(
                lot.choice(lab.nodes), "PUT", f"/{index}/_mapping", {"properties": {field: L if field[1] == "n" else K}}
            )[0]
            != 200
        ):
            pause(1)
        if running:
            mapped[index, field] = now()


versions = itertools.count(100)


def versioner(lot: Any) -> None:
    while pause(lot.expovariate(1 / 0.1)):
        items = []
        for id in lot.sample(range(40), 4):
            v = next(versions) - lot.randrange(60)
            op = lot.choice(["index", "index", "delete"])
            id = f"v{id if id < 30 else lot.randrange(v // 4 + 1)}"
            if lot.random() < 0.2:
                v = lot.randrange(1, v)
            items.append(
                dict(
                    index="ver",
                    id=id,
                    op=op,
                    v=v,
                    doc={"v": v, "tok": next(tokens)} if op == "index" else None,
                    meta={"version": v, "version_type": "external"},
                )
            )
        bulk(lot.choice(lab.nodes), items, 25)
        t0 = now()
        status, r = lab.call(lot.choice(lab.nodes), "POST", "/ver/_mget", {"ids": [w["id"] for w in items]}, 5)
        for d in r["docs"] if status == 200 else ():
            if "found" in d:
                note("mget", id=d["_id"], t0=t0, t1=now(), doc=d)


def flipper(lot: Any) -> None:
    while pause(lot.uniform(0.5, 3)):
        to, t0 = lot.choice(["fa", "fb", "fc"]), now()
        adds = [{"add": {"index": i, "alias": "cur"}} for i in ("fa", "fb", "fc")]
        status, r = lab.call(
            lot.choice(lab.nodes),
            "POST",
            "/_aliases",
            {"actions": adds + [{"remove": {"index": i, "alias": "cur"}} for i in ("fa", "fb", "fc") if i != to]},
        )
        note("flip", what="cur", to=to, t0=t0, t1=now(), status=status)
        to, t0 = f"v{next(tokens)}", now()
        status, r = lab.sql(
            lot.choice(lab.nodes),
            f"CREATE OR REPLACE VIEW moving AS SELECT '{to}'::text AS home FROM fa WHERE _id = 'home'",
        )
        note("flip", what="moving", to=to, t0=t0, t1=now(), status=status)


def follower(lot: Any) -> None:
    while pause(lot.expovariate(1 / 0.15)):
        node, t0, how = lot.choice(lab.nodes), now(), lot.choice(["write", "get", "sql", "search", "view"])
        saw = None
        if how == "write":
            w = bulk(node, [dict(index="cur", id=str(next(tokens)), op="index", doc={})], 15)[0]
            saw = "seq" in w and w["index"]
            s, r = w["status"], w.get("error")
        elif how == "get":
            s, r = lab.call(node, "GET", "/cur/_doc/home", None, 15)
            saw = s == 200 and r["_source"]["home"]
        elif how == "search":
            s, r = lab.call(node, "POST", "/cur/_search", {"query": {"ids": {"values": ["home"]}}}, 15)
            saw = s == 200 and "+".join(h["_source"]["home"] for h in r["hits"]["hits"]) + "" or s == 200 and "nothing"
        else:
            s, r = lab.sql(
                node, "SELECT home FROM cur WHERE _id = 'home'" if how == "sql" else "SELECT home FROM moving", 15
            )
            saw = s == 200 and r["rows"][0][0]
        if saw:
            note("follow", what="moving" if how == "view" else "cur", saw=saw, how=how, node=node, t0=t0, t1=now())
        else:
            note(
                "error",
                how=how,
                via="moving",
                sql="",
                pin=None,
                node=node,
                t0=t0,
                t1=now(),
                error=f"{s} {r}"[:400],
                gone=False,
            )


def feeder(lot: Any) -> None:
    """Append-only, to rolling indices that a template makes, with a new field every few seconds."""
    while pause(lot.expovariate(1 / 0.15)):
        tok = next(tokens)
        bulk(
            lot.choice(lab.nodes),
            [
                dict(
                    index=f"feed-{int(now() / 70)}", id=str(tok), op="create", doc={"tok": tok, f"f{int(now() / 4)}": 1}
                )
            ],
            12,
        )


def feed_reader(lot: Any) -> None:
    while pause(lot.expovariate(1 / 0.12)):
        field, target, latest, node, t0 = (
            f"f{int(now() / 4) - lot.choice([0, 0, 1])}",
            lot.choice(["feed-*", "feeds", f"feed-{int(now() / 70)}"]),
            lot.random() < 0.5,
            lot.choice(lab.nodes),
            now(),
        )
        s, r = lab.call(
            node,
            "POST",
            f"/{target}/_search?explain_cut=true" + "&freshness=latest" * latest,
            {"query": {"bool": {"filter": {"exists": {"field": field}}}}, "size": 1000, "_source": False},
            8,
        )
        if s == 200:
            note(
                "feed",
                field=field,
                target=target,
                latest=latest,
                node=node,
                t0=t0,
                t1=now(),
                ids=[h["_id"] for h in r["hits"]["hits"]],
                cut=r.get("cut"),
            )
        elif s != 404:
            note(
                "error",
                how="latest" if latest else "plain",
                via="feed " + target[:6].rstrip("0123456789"),
                sql="",
                pin=None,
                node=node,
                t0=t0,
                t1=now(),
                error=f"{s} {r}"[:400],
                gone=False,
            )


# Faults
lot = random.Random(args.seed)


def nap(a: Any, b: Any) -> Any:
    return time.sleep(lot.uniform(a, b))


def calm() -> None:
    lab.heal()
    for n, code in lab.exited().items():
        fact("O3", False, f"n{n} exited with {code}")
        lab.process.pop(n)
    for n in lab.nodes:
        lab.signal(n, "CONT") if n in lab.process else lab.start(n)


def term(v: Any) -> None:
    process = lab.process.pop(v)
    process.terminate()
    process.wait()


def stop(v: Any) -> None:
    lot.choice([lab.kill, lab.power_off, term])(v)


def files(v: Any, pattern: Any) -> Any:
    return sorted(
        p for p in glob.glob(f"{lab.data(v)}/{pattern}", recursive=True) if os.path.isfile(p) and os.path.getsize(p)
    )


def flip(path: str) -> None:
    try:
        with open(path, "r+b") as f:
            at = lot.randrange(os.path.getsize(path))
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1 << lot.randrange(8)]))
    except (OSError, ValueError, IndexError):
        pass


def blow(n: Any) -> None:
    lot.choice(
        [
            lambda: lab.power_off(n),
            lambda: lab.kill(n),
            lambda: lab.signal(n, "STOP"),
            lambda: lab.split([n], lab.others(n)),
            lambda: lab.split([n], [lot.choice(lab.others(n))]),
            lambda: lab.drop(lab.others(n), [n]),
            lambda: lab.split([n], lab.others(n), 30),
            lambda: lab.delay(n, lot.choice([100, 600, 2000])),
            lambda: lab.disk[n].set(lot.choice([300, 3000, 10**9])),
            lambda: lab.reset(n, 20),
        ]
    )()


def one_restart(v: Any) -> None:
    stop(v)
    nap(0, 8)


def one_blow(v: Any) -> None:
    blow(v)
    nap(3, 20)


def one_disk(v: Any) -> None:
    lab.disk[v].set(lot.choice([400, 1500, 10**9]))
    nap(6, 12)


def one_link(v: Any) -> None:
    a = lab.aim("assembler", lot)
    lab.split([v], [a if a != v else lot.choice(lab.others(v))])
    nap(5, 10)


def one_old(v: Any) -> None:
    lab.keep_copy(v)
    nap(5, 40)
    stop(v)
    lab.put_copy_back(v)


def one_wipe(v: Any) -> None:
    lab.kill(v)
    lab.wipe(v)
    lab.start(v)
    nap(3, 9)
    lab.power_off(v)


def one_old_joins(v: Any) -> None:
    stop(v)
    sh(f"cp -a {lab.data(v)}/joins {lab.mem}/joins", False)
    lab.start(v)
    lab.green(60)
    nap(5, 25)
    stop(v)
    sh(f"rm -rf {lab.data(v)}/joins; mv {lab.mem}/joins {lab.data(v)}/joins", False)


def one_rot(v: Any) -> None:
    stop(v)
    for pattern in ("joins/**", "groups/**/kept-*", "groups/**/*epoch*", "groups/**/*number*"):
        found = files(v, pattern)
        for path in lot.sample(found, min(len(found), 6 if pattern[0] == "j" else 1)):
            flip(path)


def one_live_rot(v: Any) -> None:
    for path in (lambda found: lot.sample(found, min(len(found), 6)))(files(v, "joins/**")):
        flip(path)
    nap(5, 10)
    stop(v)


def rolling(v: Any) -> None:
    for n in lot.sample(lab.nodes, min(3, lab.count)):
        stop(n)
        lab.wipe(n) if lot.random() < 0.6 else None
        lab.start(n)
        lab.listening(n)
        lab.green(120)
        nap(0, 2)


def struck_recovery(v: Any) -> None:
    old = lot.random() < 0.5
    lab.keep_copy(v)
    nap(2, 10)
    lab.kill(v)
    lab.put_copy_back(v) if old else lab.wipe(v)
    lab.start(v)
    for _ in range(2):
        nap(2, 7)
        blow(lot.choice(lab.others(v)))
        nap(1, 6)
        calm()


def storm(v: Any) -> None:
    for _ in range(7):
        blow(lot.choice(lab.nodes))
        nap(1, 4)
        if lot.random() < 0.55:
            calm()
            nap(1, 6)


def all_power(v: Any) -> None:
    lab.power_off(*lab.nodes)
    lab.wipe(v) if lot.random() < 0.5 else None


def admin(method: str, path: str, body: Any = None) -> None:
    for _ in range(30):
        if lab.call(lot.choice(lab.nodes), method, path, body, 4)[0] == 200:
            return
        time.sleep(0.5)


def moves(v: Any) -> Any:
    if lab.count < 4:
        return struck_recovery(v)
    admin("PUT", f"/_nodes/n{v}/_drain")
    for _ in range(3):
        admin("PUT", f"/{lot.choice('osp')}/_settings", {"number_of_replicas": lot.randrange(2, min(5, lab.count))})
        nap(1, 4)
        blow(lot.choice(lab.nodes))
        nap(1, 6)
        calm()
        nap(2, 6)
    admin("DELETE", f"/_nodes/n{v}/_drain")


def none(v: Any) -> None:
    time.sleep(10)


FAULTS = [
    one_restart,
    one_blow,
    one_blow,
    one_disk,
    one_link,
    one_old,
    one_wipe,
    one_old_joins,
    one_rot,
    one_live_rot,
    rolling,
    struck_recovery,
    storm,
    all_power,
    moves,
]


def must(r: Any) -> None:
    assert r[0] in (200, 201), r


for index, fields in FIELDS.items():
    must(
        lab.call(
            0,
            "PUT",
            f"/{index}",
            {
                "settings": {"number_of_shards": {"o": 6, "s": 3, "p": 2}[index]},
                "mappings": {"properties": fields},
                "aliases": {"al_" + index: {}},
            },
            130,
        )
    )
must(lab.create("ver", 2, {"v": "long", "tok": "long"}))
for index in ("o", "s", "p", "ver"):
    must(lab.call(0, "PUT", f"/{index}/_settings", {"gc_deletes": "1d"}))
for index in ("fa", "fb", "fc"):
    must(lab.create(index, 1, {"home": "keyword"}))
    must(lab.call(0, "PUT", f"/{index}/_doc/home?refresh=wait_for", {"home": index}))
must(lab.call(0, "PUT", "/fa/_alias/cur"))
must(lab.sql(0, "CREATE VIEW moving AS SELECT 'v0'::text AS home FROM fa WHERE _id = 'home'"))
for what, to in (("cur", "fa"), ("moving", "v0")):
    note("flip", what=what, to=to, t0=0, t1=0, status=200)
must(
    lab.call(
        0,
        "PUT",
        "/_index_template/feed",
        {
            "index_patterns": ["feed-*"],
            "template": {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": True}, "aliases": {"feeds": {}}},
        },
    )
)
must(
    lab.sql(
        0,
        "CREATE VIEW good AS SELECT tok, sk, cc, r, cat, name, "
        + ", ".join(f"{'r' if f[1] == 'n' else 'cc'} AS {f}" for i, f in LATE if i == "s")
        + " FROM al_s WHERE r >= 2",
    )
)
lab.green()


def client(f: Any, seed: Any) -> None:
    try:
        f(random.Random(f"{args.seed}.{seed}"))
    except Exception:
        traceback.print_exc()
        note("died", text=f.__name__)


threads = [spawn(client, writer, n) for n in range(3)]
loaded.wait()
say("loaded")
note("fault", name="warm", victims=[], single=False, t0=0, t2=now() + 20)
threads += [
    spawn(client, f, 10 + n)
    for n, f in enumerate(
        [asker] * 4
        + [session] * 5
        + [searcher, sweeper, namer, mapper, versioner, versioner, flipper, follower, follower]
        + [feeder] * 3
        + [feed_reader] * 3
    )
    if f.__name__ not in args.without.split(",")
]
time.sleep(25)
deck: list[Any]
end, deck = now() + args.duration, []
while now() < end:
    deck = deck or (lambda all: lot.sample(all, len(all)))(
        [globals()[f] for f in args.faults.split(",")] if args.faults else FAULTS
    )
    f, v = deck.pop(), lab.aim(lot.choice(["assembler", "leader", "any"]), lot)
    say(f.__name__, v)
    fault = note(
        "fault", name=f.__name__, victims=[v], single=f.__name__.startswith("one") or f is none, t0=now(), t2=1e9
    )
    try:
        f(v)
    except Exception:
        traceback.print_exc()
    calm()
    took = lab.green(180)
    fact("O3", took is not None, f"not well 3 minutes after {f.__name__}: {getattr(lab, 'trouble', '')}")
    fault["t2"] = now()
    if took is None:
        break
    nap(2, 6)
say(
    "by a join index:",
    [
        line.split()[-1]
        for n in lab.process
        for line in str(lab.call(n, "GET", "/metrics")[1]).splitlines()
        if line.startswith("cutline_joins_by_numbers")
    ],
)
running = False
for t in threads:
    t.join(100)
time.sleep(2)
note("cuts", reply=lab.call(0, "GET", "/_cuts"))
for row in lab.table("indices"):
    index = row["index"]
    for attempt in range(10):
        status, r = lab.sql(
            attempt % lab.count,
            f'SELECT _id, _shard, _seq_no, ".version", _source FROM "{index}"',
            120,
            freshness="latest",
            explain_cut=True,
        )
        if status == 200:
            break
        time.sleep(2)
    else:
        say("no last read of", index, r)
        continue
    stones = []
    for shard in range(len(r["cut"]["seq_no"][index])):
        at = 0
        while True:
            status, page = lab.call(0, "GET", f"/{index}/_tombstones/{shard}?from_seq_no={at}")
            page = next(v for v in page.values() if isinstance(v, list)) if isinstance(page, dict) else page
            if not page:
                break
            stones += [dict(t, shard=shard) for t in page]
            at = max(t["_seq_no"] for t in page) + 1
    note("final", index=index, rows=r["rows"], cut=r["cut"]["seq_no"][index], stones=stones, t0=now())
lab.kill(*lab.nodes)
pickle.dump(record, open(f"{lab.dir}/record", "wb"))
say("recorded", f"{lab.dir}/record")
os._exit(0)
