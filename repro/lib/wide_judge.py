"""Judges a record of wide_check.py: python3 wide_judge.py RECORD [PROCESSES] [doctor]. Each answer is computed again by SQLite from the writes in its cut."""

import bisect
import collections
import itertools
import json
import math
import multiprocessing
import pickle
import re
import sqlite3
import sys
from collections.abc import Callable
from typing import Any

record = pickle.load(open(sys.argv[1], "rb"))
of = collections.defaultdict(list)
for r in record:
    of[r["kind"]].append(r)
broken: Any
checked: Any
checked, broken = collections.Counter(), collections.defaultdict(list)


def during(t0: Any, t1: Any) -> Any:
    return [f for f in of["fault"] if f["t0"] <= t1 and t0 <= f["t2"]]


def hold(promises: Any, held: Any, t: Any, text: Callable[[], str]) -> Any:
    for p in promises.split():
        checked[p] += 1
        if not held:
            broken[p].append(f"{t:.1f}s {[(f['name'], f['victims']) for f in during(t, t)]} {text()}")
    return held


def unsure(w: Any) -> Any:
    return w["status"] == 0 or w["status"] >= 500


writes, by_id = of["write"], collections.defaultdict(list)
w: Any
for w in writes:
    w["acked"] = "seq" in w
    by_id[w["index"], w["id"]].append(w)
if "doctor" in sys.argv:
    next(q for q in of["answer"][500:] if q["rows"])["rows"].pop()
    next(f for f in of["final"] if f["index"] == "s")["rows"].pop()

# The last read settles writes of unknown outcome, and shows the deletes by a query.
for f in of["final"]:
    index, rows = f["index"], {r[0]: r for r in f["rows"]}
    hold("P1", len(rows) == len(f["rows"]), f["t0"], lambda: f"an id twice in {index}")
    for id, shard, seq, version, source in f["rows"]:
        doc = json.loads(source)
        w = next(
            (
                w
                for w in reversed(by_id[index, id] or by_id["cur", id])
                if w["doc"] is not None and w["doc"].get("tok") == doc.get("tok")
            ),
            None,
        )
        if id == "home":
            continue
        if hold("W2", w and (w["acked"] or unsure(w)), f["t0"], lambda: f"{index}/{id} holds {doc} of {w}"):
            hold(
                "W3 W18" + " W5 W14" * (w["op"] == "update"),
                (w.setdefault("shard", shard), w.setdefault("seq", seq), w.setdefault("version", version), w["doc"])
                == (shard, seq, version, doc),
                w["t0"],
                lambda: f"{w} ends as {rows[id]}",
            )
    for t in f["stones"] if index in ("o", "s", "p") else ():
        history = by_id[index, t["_id"]]
        if any(w.get("seq") == t["_seq_no"] for w in history):
            continue
        last = [w for w in history if "seq" in w or unsure(w)][-1]
        if last["op"] == "delete" and unsure(last) and "seq" not in last:
            last.update(shard=t["shard"], seq=t["_seq_no"], version=t["_version"])
        elif hold("W17", "doom" in (last["doc"] or ()), f["t0"], lambda: f"nobody deleted {t}, after {last}"):
            w = dict(
                index=index,
                id=t["_id"],
                op="delete",
                doc=None,
                shard=t["shard"],
                seq=t["_seq_no"],
                t0=last["t0"],
                t1=math.inf,
                acked=False,
                status=0,
                swept=last,
            )
            writes.append(w)
            history.append(w)
    for (i, id), history in by_id.items():
        if i != index or not any("seq" in w for w in history):
            continue
        last = max((w for w in history if "seq" in w), key=lambda w: w["seq"])
        doubt = index == "ver" and any(unsure(w) and w["op"] == "delete" for w in history)
        hold(
            "P5 W1",
            id not in rows if last["doc"] is None else rows[id][2] == last["seq"] if id in rows else doubt,
            last["t0"],
            lambda: f"{rows.get(id)} for {last}",
        )
finals = {f["index"]: f for f in of["final"]}
for index in {w["index"] for w in writes if w["acked"]}:
    hold("M9" if index.startswith("feed") else "P5", index in finals, 0, lambda: f"no last read of {index}")
log = collections.defaultdict(list)
for w in writes:
    if "seq" in w:
        log[w["index"], w["shard"]].append(w)
blind = collections.defaultdict(list)  # a write of unknown outcome that a query deleted: its number is not known
for key, ws in log.items():
    ws.sort(key=lambda w: w["seq"])
    newest = -math.inf
    for x, y in zip(ws, ws[1:], strict=False):
        hold("W6", x["seq"] < y["seq"], y["t0"], lambda: f"one number twice: {x} {y}")
    for w in ws:
        newest = max(newest, w["t0"])
        hold(
            "W6",
            not w["acked"] or newest <= w["t1"],
            w["t0"],
            lambda: f"numbered above a write that was sent later: {w}",
        )
    if key[0] in ("o", "s", "p") and key[0] in finals:
        gaps = sorted(set(range(finals[key[0]]["cut"][key[1]] + 1)) - {w["seq"] for w in ws})
        lost = [w for w in ws if "swept" in w and "seq" not in w["swept"]]
        hold(
            "W3",
            len(gaps) == len(lost),
            0,
            lambda: f"{key}: numbers that no write explains: {gaps[:20]}, with {len(lost)} candidates",
        )
        if gaps and lost:
            for seq, w in zip(
                gaps, sorted(lost, key=lambda w: (w["swept"]["t0"], w["swept"]["doc"]["tok"])), strict=False
            ):
                w["swept"].update(shard=key[1], seq=seq, guessed=True)
                ws.append(w["swept"])
            for a, b in zip(gaps, gaps[1:], strict=False):
                if b - a < 500:
                    blind[key].append((a, b))
            ws.sort(key=lambda w: w["seq"])
for (index, _id), history in by_id.items():
    done = sorted((w for w in history if "version" in w), key=lambda w: w["seq"])
    if index == "ver":
        for x, y in zip(done, done[1:], strict=False):
            hold("W15", x["v"] < y["v"] == y["version"], y["t0"], lambda: f"{x} and then {y}")
        for w in history:
            if w["status"] == 409:
                hold(
                    "W15",
                    any(
                        o is not w and o["v"] >= w["v"] and o["t0"] < w["t1"] and ("seq" in o or unsure(o))
                        for o in history
                    ),
                    w["t0"],
                    lambda: f"a conflict with nobody: {w}",
                )
    elif index in ("o", "s", "p"):
        for x, y in zip(done, done[1:], strict=False):
            hold("W3", y["version"] == x["version"] + 1, y["t0"], lambda: f"{x} and then {y}")
for w in writes:
    if w["index"] != "ver" and 400 <= w["status"] < 500:
        hold("M9" if w["index"].startswith("feed") else "W1", w["status"] == 429, w["t0"], lambda: f"refused: {w}")
    elif w["index"].startswith("feed"):
        checked["M9"] += w["acked"]
for g in of["mget"]:
    history = by_id["ver", g["id"]]
    floor = max((w["v"] for w in history if w["acked"] and w["t1"] < g["t0"]), default=0)
    fits = [
        w
        for w in history
        if w["v"] >= floor and w["t0"] < g["t1"] and (w["acked"] or unsure(w)) and w["doc"] == g["doc"].get("_source")
    ]
    hold(
        "W7 W15",
        fits or not floor and not g["doc"]["found"],
        g["t0"],
        lambda: f"{g}, though version {floor} had been acknowledged",
    )
swept = {w["id"]: w for w in writes if "swept" in w}
doomed = [w for w in writes if w["acked"] and "doom" in (w["doc"] or ())]


class Rising:
    def __init__(self, points: Any) -> None:
        points = sorted(points)
        self.keys = [k for k, _ in points]
        self.best = list(itertools.accumulate((v for _, v in points), max))

    def upto(self, x: Any) -> Any:
        at = bisect.bisect_right(self.keys, x)
        return self.best[at - 1] if at else -math.inf


sent = {key: Rising((w["seq"], w["t0"]) for w in ws if "guessed" not in w) for key, ws in log.items()}
told = {key: Rising((-w["seq"], -w["t1"]) for w in ws if w["acked"]) for key, ws in log.items()}
for s in of["sweep"] if "o" in finals else ():
    for w in doomed if s["status"] == 200 else ():
        if w["doc"]["doom"] == s["k"] and w["t1"] < s["t0"] and not w.get("judged"):
            w["judged"], d = True, swept.get(w["id"])
            hold(
                "W17",
                d and sent["o", d["shard"]].upto(d["seq"]) <= s["t1"],
                s["t0"],
                lambda: f"{w['id']} was left by {s}",
            )
if "o" in finals:
    said = sum(s["reply"].get("deleted", 0) for s in of["sweep"] if isinstance(s["reply"], dict))
    hold("W17", said <= len(swept), 0, lambda: f"{said} said to be deleted, {len(swept)} were")

# Cuts
numbers: Any
numbers, answers = (
    collections.defaultdict(dict),
    sorted((q for q in of["answer"] if q["cut"]), key=lambda q: int(q["cut"]["id"])),
)
txns: dict[Any, Any] = {}


def ends(cut: Any) -> Any:
    shards = [((i, n), seq) for i, v in cut.items() for n, seq in enumerate(v) if (i, n) in log]
    return max((sent[k].upto(seq) for k, seq in shards), default=-1), min(
        (-told[k].upto(-seq - 1) for k, seq in shards), default=math.inf
    )


def brief(q: Any) -> Any:
    return {k: v for k, v in q.items() if k != "rows"}


for q in answers:
    cut = q["cut"]
    known = numbers[int(cut["id"])]
    missing = ends(cut["seq_no"])[1]
    hold(
        {"named": "N2", "id": "Q21"}.get(q["how"], "P3"),
        all(known.setdefault(i, v) == v for i, v in cut["seq_no"].items())
        and (not q["pin"] or q["pin"]["id"] == cut["id"]),
        q["t0"],
        lambda: f"{brief(q)} but {known}",
    )
    if q["how"] == "latest":
        hold("Q2", missing >= q["t0"], q["t0"], lambda: f"lacks a write acknowledged at {missing}: {brief(q)}")
    if q["how"] == "named" and not q["pin"]["earlier"]:
        hold("N1", missing >= q["pin"]["t0"], q["t0"], lambda: f"lacks a write acknowledged at {missing}: {brief(q)}")
    hold(
        "Q1",
        q["how"] == "named" if cut["age_ms"] is None else missing >= q["t0"] - cut["age_ms"] / 1000 - 0.005,
        q["t0"],
        lambda: f"lacks a write acknowledged at {missing}: {brief(q)}",
    )
    if q["how"] == "plain" and "txn" not in q:
        hold("Q4", cut["age_ms"] <= 30000, q["t0"], lambda: str(brief(q)))
    if "txn" in q:
        hold("Q5", txns.setdefault(q["txn"], cut["id"]) == cut["id"], q["t0"], lambda: str(brief(q)))
reached: dict[Any, Any] = {}
for id, cut in sorted(numbers.items()):
    last_sent, missing = ends(cut)
    hold(
        "P2 B3",
        last_sent <= missing,
        last_sent,
        lambda: f"cut {id} {cut} has a write sent at {last_sent} and lacks one acknowledged at {missing}",
    )
    hold(
        "P3",
        all(a >= b for i in cut for a, b in zip(cut[i], reached.get(i, ()), strict=False)),
        last_sent,
        lambda: f"{id} {cut} after {reached}",
    )
    reached.update(cut)

# A moving alias and a view
for g in of["follow"]:
    flips = [f for f in of["flip"] if f["what"] == g["what"] and (f["status"] == 200 or unsure(f))]
    floor = max(f["t0"] for f in flips if f["status"] == 200 and f["t1"] < g["t0"])
    hold(
        "M7" if g["what"] == "cur" else "V2",
        any(
            f["to"] == g["saw"] and f["t0"] < g["t1"] and (f["t0"] >= floor or unsure(f) and f["t1"] + 60 > floor)
            for f in flips
        ),
        g["t0"],
        lambda: str(g),
    )
by_field = collections.defaultdict(list)
for w in writes:
    if w["index"].startswith("feed"):
        by_field[next(k for k in w["doc"] if k != "tok")].append(w)
for q in of["feed"]:
    cut, got = q["cut"] or {"seq_no": {}, "age_ms": 0}, set(q["ids"])
    right = {w["id"] for w in by_field[q["field"]] if "seq" in w and w["seq"] <= cut["seq_no"].get(w["index"], [-1])[0]}
    short = {k: v for k, v in q.items() if k != "ids"}
    hold(
        "Q22 M2",
        got == right and len(got) == len(q["ids"]),
        q["t0"],
        lambda: f"{len(got)} hits in place of {len(right)}: {short}",
    )
    due = {
        w["id"]
        for w in by_field[q["field"]]
        if w["acked"]
        and q["target"] in ("feeds", "feed-*", w["index"])
        and w["t1"] < q["t0"] - (0 if q["latest"] else cut["age_ms"] / 1000 + 0.005)
    }
    hold("Q27", due <= right, q["t0"], lambda: f"its cut lacks {len(due - right)} older writes: {short}")
for f in of["fact"]:
    hold(f["promise"], f["held"], f["t0"], lambda: f["text"])


# Failures beside at most one faulty node
def excused(q: Any, since: Any) -> Any:
    return any(not f["single"] or q["node"] in f["victims"] for f in during(since, q["t1"]))


for q in of["error"] + of["answer"]:
    if q.get("gone") or excused(q, q["pin"]["t0"] if q["how"] == "id" else q["t0"]):
        continue
    hold(
        "P6" if during(q["t0"], q["t1"]) else "Q9",
        "error" not in q,
        q["t1"],
        lambda: f"{q['error']} :: {q['how']} {q['via']} n{q['node']} from {q['t0']:.1f} {q['sql']}",
    )

# Exactness
LATE = [f"{k}{n}" for n in range(3) for k in ("ln", "lk")]
COLUMNS = {
    "o": "tok sk pid amt st qty price memo doom".split() + LATE,
    "s": "tok sk cc r cat name".split() + LATE,
    "p": "tok pid sk kind cost".split(),
}


def replay(span: Any) -> Any:
    db, out = sqlite3.connect(":memory:"), []
    for i, columns in COLUMNS.items():
        db.executescript(
            f"CREATE TABLE {i} (_id PRIMARY KEY, _seq_no, {', '.join(columns)}, _w); CREATE INDEX {i}_sk ON {i} (sk); CREATE VIEW al_{i} AS SELECT * FROM {i}"
        )
    db.executescript(
        'CREATE TABLE "o.lines" (_id, sku, pid, n); CREATE INDEX l ON "o.lines" (_id); CREATE INDEX p_pid ON p (pid); CREATE INDEX o_pid ON o (pid);'
        "CREATE VIEW good AS SELECT tok, sk, cc, r, cat, name, "
        + ", ".join(f"{'r' if f[1] == 'n' else 'cc'} AS {f}" for f in LATE)
        + " FROM s WHERE r >= 2"
    )
    at: Any
    docs: dict[Any, Any]
    at, docs = collections.Counter(), {}
    db.create_function("source", 1, lambda id: json.dumps(docs[id], sort_keys=True))
    for n in span:
        q, changes = answers[n], {}
        for index, vector in q["cut"]["seq_no"].items():
            for shard, seq in enumerate(vector):
                key, ws = (index, shard), log[index, shard]
                while at[key] < len(ws) and ws[at[key]]["seq"] <= seq:
                    changes[index, ws[at[key]]["id"]] = ws[at[key]]
                    at[key] += 1
        for (index, id), w in changes.items():
            db.execute(f"DELETE FROM {index} WHERE _id = ?", (id,))
            docs[id] = w["doc"]
            if index == "o":
                db.execute('DELETE FROM "o.lines" WHERE _id = ?', (id,))
            if w["doc"] is None:
                continue
            db.execute(
                f"INSERT INTO {index} VALUES (?, ?, {'?, ' * len(COLUMNS[index])} 0)",
                (id, w["seq"], *map(w["doc"].get, COLUMNS[index])),
            )
            db.executemany(
                'INSERT INTO "o.lines" VALUES (?, ?, ?, ?)',
                [(id, line["sku"], line["pid"], line["n"]) for line in w["doc"].get("lines", ())],
            )
        if len(changes) > 5000:
            db.execute("ANALYZE")

        def text(rows: Any) -> Any:
            return [tuple(None if v is None else str(v) for v in row) for row in rows]

        right, got = text(db.execute(q["sql"].replace("_source", "source(_id)"))), text(q["rows"])
        a, b = collections.Counter(got), collections.Counter(right)
        same = got == right if "ORDER BY" in q["sql"] else a == b
        out.append(
            (
                n,
                None
                if same
                else f"{len(got)} rows for {len(right)}; extra {list(a - b)[:3]}, missing {list(b - a)[:3]}",
            )
        )
    return out


if all(i in finals for i in "osp"):
    count = int(sys.argv[2]) if sys.argv[2:] else 4
    size = len(answers) // count + 1
    with multiprocessing.Pool(count) as pool:
        results = [
            r
            for part in pool.map(replay, [range(n, min(n + size, len(answers))) for n in range(0, len(answers), size)])
            for r in part
        ]
    for n, wrong in results:
        q = answers[n]
        sql = q["sql"]
        if wrong and any(
            a <= seq < b for i, v in q["cut"]["seq_no"].items() for s, seq in enumerate(v) for a, b in blind[i, s]
        ):
            checked["(unjudged)"] += 1
            continue
        ids = [
            "P1",
            {"named": "N2", "id": "Q21"}.get(q["how"], ""),
            {"panels": "Q20", "copy": "Q11", "cursor": "Q13 Q17", "hold": "Q13 Q17", "search": "Q22"}.get(q["via"], ""),
            "B1 Q25" * (" JOIN " in sql),
            "Q23" * ("lines" in sql),
            "Q24" * ("sum(o.price" in sql),
            "V1" * (" good " in sql),
            "M8" * (" al_" in sql),
            "M2" * bool(re.search(r"\.l[nk]\d", sql)),
            "B4" * any(q["t0"] < f["t0"] < q["t1"] for f in of["fault"]),
        ]
        hold(" ".join(ids), not wrong, q["t0"], lambda: f"{wrong} :: {brief(q)}")
print(
    f"{sum(w['acked'] for w in writes)} acknowledged writes, {sum(map(unsure, of['write'])) - len(swept)} unknown, {len(answers)} answers, {len(of['error'])} errors, {len(of['fault']) - 1} faults, {len(of['died'])} clients died"
)
print(
    "named cuts at the end:",
    collections.Counter(re.findall(r"'state': '(\w+)'", str(of["cuts"]))),
    "making them:",
    collections.Counter((a["what"], a["status"]) for a in of["admin"]),
    "sweeps:",
    collections.Counter(s["status"] for s in of["sweep"]),
)
print("held:", ", ".join(f"{p} {n}" for p, n in sorted(checked.items()) if not broken.get(p)))
for p, cases in sorted(broken.items()):
    print(f"{p} BROKEN in {len(cases)} of {checked[p]}")
    kinds = collections.defaultdict(list)
    for text in cases:
        kinds[re.sub(r"[\d.]+", "", text)[:130]].append(text)
    for texts in list(kinds.values())[:12]:
        print(f"     {len(texts)} like: {texts[0][:900]}")
odd = collections.Counter(
    re.sub(r"\d+", "#", e["error"])[:230]
    for e in of["error"]
    if re.match(r"(400|404|500)|.*(XX000|'4[02]|'22)", e["error"]) and not e["gone"]
)
for text, n in odd.most_common(12):
    print("  odd error, in any fault:", n, text)
sys.exit(bool(broken))
