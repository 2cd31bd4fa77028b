"""Large answers, read slowly, while nodes fail under them: hot keys, doubled keys, wide rows, nested lines, named cuts.

    PRODUCT=... SCRATCH=... PORT=... PYTHONPATH=$PRODUCT/repro python3 big_check.py --seed 1 --nodes 3 --orders 600000 [--opts=-D...]

Writers only ever write a document again as it was, so rows move but every cut has the same answer, which SQLite computes once. Needs root.
"""

import argparse
import collections
import json
import multiprocessing
import os
import random
import re
import sqlite3
import time
import zlib
from typing import Any

from lib.promise_lab import Lab, Pg, PgError, enter, now, say, spawn

p = argparse.ArgumentParser()
p.add_argument("--seed", type=int, default=1)
p.add_argument("--nodes", type=int, default=3)
p.add_argument("--heap", default="1500m")
p.add_argument("--duration", type=int, default=300)
p.add_argument("--opts", default="-Dcutline.cores=2")
p.add_argument("--orders", type=int, default=600000)
p.add_argument("--terms", type=int, default=65000)
p.add_argument("--readers", type=int, default=4)
args = p.parse_args()
enter()
N = args.orders
S = N // 8
P = N // 200


def mix(i: Any, salt: Any, n: Any) -> Any:
    return (i * 2654435761 + salt * 40503 >> 7) * 2246822519 % 4294967291 % n


def maybe(i: Any, salt: Any, v: Any) -> Any:
    return None if mix(i, salt + 100, 31) == 0 else v


def order(i: Any) -> Any:
    k = mix(i, 1, 3) if mix(i, 2, 4) == 0 else mix(i, 3, S + S // 10)
    return dict(
        n=i,
        sk=maybe(i, 1, f"d{k}.example"),
        sn=maybe(i, 1, k),
        pid=maybe(i, 2, mix(i, 4, P)),
        amt=maybe(i, 3, mix(i, 5, 1000) - 50),
        st=f"st{mix(i, 6, 4)}",
        memo=maybe(i, 4, f"{i:0{20 + mix(i, 7, 90)}d}"),
        lines=[dict(pid=mix(i, 9 + j, P), q=mix(i, 20 + j, 9)) for j in range(mix(i, 8, 3))],
    )


def supplier(i: Any) -> Any:
    k = i if mix(i, 1, 20) and i < S - 2 or i < 3 else S - 1 - i if i >= S - 2 else mix(i, 2, S - 3) + 3
    return dict(
        n=i,
        sk=f"d{k}.example",
        sn=k,
        cc=f"c{mix(i, 3, 10) if 2 < i < S - 2 else 1}",
        r=mix(i, 4, 6) if 2 < i < S - 2 else 5,
        cat=maybe(i, 5, f"cat{mix(i, 5, 40)}"),
        name=f"name {mix(i, 6, 10**9)}",
    )


def product(i: Any) -> Any:
    return dict(pid=i, kind=f"kind{mix(i, 1, 5)}", cost=mix(i, 2, 100))


TABLES = {"o": (N, order, 12), "s": (S, supplier, 6), "p": (P, product, 2)}
QUERIES = [
    q.replace("KEY", key)
    for key in ("sk", "sn")
    for q in [
        "SELECT o.n, o.memo, s.name FROM o JOIN s ON o.KEY = s.KEY WHERE s.cc = 'c1'",
        "SELECT o.n, o.amt, s.n, s.cat FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 2 AND o.st <> 'st1'",
        "SELECT o.n, o.memo FROM o WHERE o.KEY IN (SELECT KEY FROM s WHERE r >= 4)",
        "SELECT o.n, o.KEY, o.memo FROM o JOIN s ON o.KEY = s.KEY WHERE s.r = 5",
        "SELECT o._id, s._id FROM o JOIN s ON o.KEY = s.KEY WHERE s.r <= 2",
        "SELECT o.n, o.memo, s.cc, p.kind FROM o JOIN s ON o.KEY = s.KEY JOIN p ON p.pid = o.pid WHERE s.r >= 3 AND p.cost < 50",
        "SELECT o.n, o.memo FROM o WHERE NOT EXISTS (SELECT 1 FROM s WHERE s.KEY = o.KEY AND s.r >= 1)",
        "SELECT s.n, o.n FROM s LEFT JOIN o ON o.KEY = s.KEY AND o.amt > 800 WHERE s.r >= 1",
        "SELECT o.n, s.name FROM o LEFT JOIN s ON o.KEY = s.KEY WHERE o.amt < 100",
        "SELECT s.n, o.n FROM (SELECT * FROM s WHERE r = 1) s FULL JOIN (SELECT * FROM o WHERE amt < 50) o ON o.KEY = s.KEY",
        "SELECT s.name, count(*), sum(o.amt) FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 1 GROUP BY 1",
        "SELECT o.KEY, o.st, count(*), max(o.n) FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 2 GROUP BY 1, 2",
        "SELECT s.cat, count(*), sum(o.n), count(DISTINCT o.pid) FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 1 GROUP BY 1",
        "SELECT s.KEY, sum(o.amt) FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 1 GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
        "SELECT o.n, s.n, o.memo FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 3 ORDER BY o.amt DESC NULLS LAST, 1, 2 LIMIT 30000",
        "SELECT o.n, s.n FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 1 ORDER BY 1 DESC, 2 LIMIT 50 OFFSET 100000",
        "SELECT s.n, s.name FROM s WHERE r >= 1 AND EXISTS (SELECT 1 FROM o WHERE o.KEY = s.KEY AND o.amt > 900)",
        "SELECT s.n FROM s WHERE NOT EXISTS (SELECT 1 FROM o WHERE o.KEY = s.KEY AND o.st = 'st2')",
        'SELECT o.n, l.q, l.pid, s.cat FROM o JOIN "o.lines" l ON l._id = o._id JOIN s ON s.KEY = o.KEY WHERE s.r >= 4',
        "SELECT o.n, s.name, s.cat FROM o JOIN s ON o.KEY = s.KEY WHERE o.pid < 300",
        "SELECT count(*), sum(a.n + b.n) FROM o a JOIN o b ON a.n = b.n + 1 JOIN s ON s.KEY = a.KEY WHERE s.r >= 1",
        "SELECT DISTINCT o.pid, s.cc FROM o JOIN s ON o.KEY = s.KEY WHERE s.r >= 3",
    ]
] + [
    'SELECT l._id, l.q, p.kind FROM "o.lines" l JOIN p ON p.pid = l.pid WHERE p.cost < 40',
    "SELECT n, memo, sk FROM o WHERE st = 'st0'",
    'SELECT _id, _position, pid FROM "o.lines" WHERE q < 4',
]


def answers() -> Any:
    db = sqlite3.connect(":memory:")
    for t, (count, make, _) in TABLES.items():
        columns = [c for c in make(0) if c != "lines"]
        db.execute(f"CREATE TABLE {t} (_id, {', '.join(columns)})")
        db.executemany(
            f"INSERT INTO {t} VALUES (?{', ?' * len(columns)})",
            ((str(i), *map(make(i).get, columns)) for i in range(count)),
        )
    db.execute('CREATE TABLE "o.lines" (_id, _position, pid, q)')
    db.executemany(
        'INSERT INTO "o.lines" VALUES (?, ?, ?, ?)',
        ((str(i), j + 1, line["pid"], line["q"]) for i in range(N) for j, line in enumerate(order(i)["lines"])),
    )
    for at, on in enumerate(["o (sk)", "o (sn)", "o (n)", "s (sk)", "s (sn)", "p (pid)", '"o.lines" (_id)']):
        db.execute(f"CREATE INDEX i{at} ON {on}")

    def digest(q: Any) -> Any:
        if "FULL JOIN" in q:
            key = q[-2:]
            q = f"SELECT s.n, o.n FROM s LEFT JOIN o ON o.{key} = s.{key} AND amt < 50 WHERE r = 1 UNION ALL SELECT NULL, o.n FROM o WHERE amt < 50 AND NOT EXISTS (SELECT 1 FROM s WHERE r = 1 AND s.{key} = o.{key})"
        lines = [
            "\t".join("\\N" if v is None else str(v) for v in row).encode() + b"\n"
            for row in db.execute(q.replace("a.n = b.n + 1", "b.n = a.n - 1"))
        ]
        return len(lines), sum(map(zlib.crc32, lines))

    return [digest(q) for q in QUERIES]


def body(t: Any, ids: Any) -> Any:
    return "".join(f'{{"index":{{"_id":"{i}"}}}}\n{json.dumps(TABLES[t][1](i))}\n' for i in ids)


def load(job: Any) -> None:
    t, at = job
    text = body(t, range(at, min(at + 3000, TABLES[t][0])))
    while (r := lab.call(at // 3000 % lab.count, "POST", f"/{t}/_bulk", text))[0] != 200 or r[1]["errors"]:
        time.sleep(0.3)


def rewriter(seed: Any) -> None:
    lot = random.Random(seed)
    while True:
        for t, n in (("o", 500), ("s", 80), ("p", 3)):
            lab.call(
                lot.choice(lab.nodes),
                "POST",
                f"/{t}/_bulk",
                body(t, [lot.randrange(TABLES[t][0]) for _ in range(n)] + [lot.randrange(3)]),
                5,
            )
        time.sleep(0.15)


def reader(seed: Any, results: Any) -> None:
    lot = random.Random(seed)
    while True:
        at, node, t0, how, c = (
            lot.randrange(len(QUERIES)),
            lot.choice(lab.nodes),
            now(),
            lot.choice(
                [
                    "",
                    "",
                    "",
                    "",
                    "",
                    "cutline.cut = 'kept'",
                    "cutline.dynamic_filter_mode = exact",
                    "cutline.dynamic_filter_mode = filter",
                ]
            ),
            None,
        )
        count = total = 0
        try:
            c = Pg(lab, node, 120)
            how and c.query("SET " + how)
            c.query("SET cutline.max_queue_wait = 0")
            c.send((b"Q", f"COPY ({QUERIES[at]}) TO STDOUT\0".encode()))
            read, naps = c.f.read, {lot.randrange(RIGHT[at][0] + 1) for _ in range(lot.randrange(3))}
            while (head := read(5))[:1] != b"Z":
                if len(head) < 5:
                    raise ConnectionError("closed")
                data = read(int.from_bytes(head[1:], "big") - 4)
                if head[0] == 69:
                    raise PgError(" ".join(p[1:].decode() for p in data.split(b"\0") if p[:1] in (b"C", b"M")))
                for line in data.splitlines(True) if head[0] == 100 else ():
                    count += 1
                    total += zlib.crc32(line)
                    if count in naps and RIGHT[at][0] > 50000:
                        time.sleep(lot.choice([0.5, 2, 6]))
            results.put((at, node, t0, now(), how, (count, total)))
        except (OSError, PgError) as e:
            results.put((at, node, t0, now(), how, f"{e!r} after {count} rows"))
            time.sleep(0.3)
        finally:
            c and c.close()


oracle = multiprocessing.Pool(1).apply_async(answers)
lab = Lab(args.nodes, args.heap, args.opts, flags=["--rebuild-after", "20s"], name=f"big-{args.seed}")
lab.found()


def kind(v: Any) -> Any:
    return {"type": "keyword" if isinstance(v, str) else "long"}


for t, (_count, make, shards) in TABLES.items():
    fields = {
        k: {"type": "nested", "properties": {"pid": kind(0), "q": kind(0)}} if k == "lines" else kind(v)
        for i in range(20)
        for k, v in make(i).items()
        if v is not None
    }
    assert (
        lab.call(
            0,
            "PUT",
            f"/{t}",
            {
                "settings": {"number_of_shards": shards, "max_terms_count": args.terms},
                "mappings": {"properties": fields},
            },
            130,
        )[0]
        == 200
    )
with multiprocessing.Pool(3) as pool:
    pool.map(load, [(t, at) for t in TABLES for at in range(0, TABLES[t][0], 3000)], 1)
say("loaded", lab.call(0, "PUT", "/_cuts/kept", {"indices": list(TABLES)})[0], lab.call(0, "POST", "/_refresh")[0])
RIGHT = oracle.get()
say("rows:", [n for n, _ in RIGHT])
lab.green()
time.sleep(2)
errors: Any
results: Any
tally: Any
results, faults, tally, errors, lot = (
    multiprocessing.Queue(),
    [],
    collections.Counter(),
    collections.Counter(),
    random.Random(args.seed),
)
clients = [multiprocessing.Process(target=rewriter, args=(args.seed,))] + [
    multiprocessing.Process(target=reader, args=(args.seed * 100 + n, results)) for n in range(args.readers)
]
for c in clients:
    c.start()


def judge() -> None:
    while True:
        at, node, t0, t1, how, got = results.get()
        met = [f for f in faults if f[0] < t1 and t0 < f[1]]
        if isinstance(got, str):
            if not any(node in f[2] or len(f[2]) > 1 for f in met):
                tally["unexcused failures"] += 1
                say("FAILED", f"n{node} from {t0:.1f}", how, QUERIES[at], got, met)
            errors[re.sub(r"\d+", "#", got)[:200]] += 1
        elif got != RIGHT[at]:
            tally["wrong"] += 1
            say("WRONG", f"n{node} from {t0:.1f}", how, QUERIES[at], got, "for", RIGHT[at], met)
        else:
            tally["right"] += 1
            tally["rows"] += got[0]
            tally["struck while running"] += any(t0 < f[0] for f in met)
            tally["at the named cut"] += "kept" in how


spawn(judge)
time.sleep(20)
end = now() + args.duration


def term(v: Any) -> None:
    process = lab.process.pop(v)
    process.terminate()
    process.wait()


BLOWS = dict(
    kill=lab.kill,
    power=lab.power_off,
    term=term,
    wipe=lambda v: (lab.kill(v), lab.wipe(v)),
    pause=lambda v: lab.signal(v, "STOP"),
    split=lambda v: lab.split([v], lab.others(v)),
    reset=lambda v: lab.reset(v, 10),
    late=lambda v: lab.delay(v, 400),
)


def calm() -> None:
    lab.heal()
    for n, code in lab.exited().items():
        say("EXITED", n, code)
        tally["exits"] += 1
        lab.process.pop(n)
    for n in lab.nodes:
        lab.signal(n, "CONT") if n in lab.process else lab.start(n)


while now() < end:
    name, v = lot.choice(list(BLOWS)), lot.choice(lab.nodes)
    say(name, v)
    faults.append([now(), 1e9, [v], name])
    BLOWS[name](v)
    time.sleep(lot.uniform(1, 5))
    calm()
    lab.listening(v)
    if lot.random() < 0.5:  # the cold node must take over
        w = lot.choice(lab.others(v))
        faults[-1][2].append(w)
        BLOWS[lot.choice(["pause", "split"])](w)
        time.sleep(lot.uniform(1, 4))
        calm()
    if lab.green(180) is None:
        say("NOT WELL", getattr(lab, "trouble", ""))
        break
    faults[-1][1] = now()
    time.sleep(lot.uniform(0, 3))
say(
    "by a join index, declined:",
    [
        line.split()[-1]
        for n in lab.process
        for line in str(lab.call(n, "GET", "/metrics")[1]).splitlines()
        if line.startswith(("cutline_joins_by_numbers", "cutline_joins_declined"))
    ],
)
for text, n in errors.most_common(15):
    print("  ", n, text)
print(len(faults), "faults;", dict(tally))
print("BUG: wrong answers" if tally["wrong"] else "ok", flush=True)
lab.kill(*lab.nodes)
os._exit(bool(tally["wrong"]))
