"""Records writers, followers of the feed and keyed panels beside a reshape that switches back and forth, while nodes really lose power.

    switch_power_check.py --seed 1 --nodes 3 --faults power-all,power-leader --rounds 8

Each fault is dealt within 150 ms of a seal. Index `t` is reshaped and `f` is not. The record is held against P1 to P3, P5, P6, W2 to W7, W9,
W10, W15, W30, W31, Q1, Q2, Q21, N1, N2, R1 to R3, R6, R7, F1 to F3, F5, C1, C3, C5 and O3. Needs root, as promise_check.py does.
"""

import argparse
import bisect
import collections
import itertools
import json
import os
import random
import time
import traceback
from collections.abc import Callable
from typing import Any

from lib.clocks import Clocks
from lib.promise_lab import Http, Lab, enter, now, say, spawn
from lib.verdict import end

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--heap", default="700m")
parser.add_argument("--rounds", type=int, default=8)
parser.add_argument("--still", type=int, default=5000, help="documents that nobody changes")
parser.add_argument("--length", type=float, default=1, help="scales how long a fault lasts")
parser.add_argument("--pace", type=float, default=1)
parser.add_argument("--replicas", type=int, default=2, help="of the reshaped index")
parser.add_argument("--own-clocks", action="store_true")
parser.add_argument(
    "--faults",
    default="power-leader,power-all,power-all-wipe,split-leader,power-two,pause-leader,power-other,power-all-twice",
)
args = parser.parse_args()
enter()
lab = Lab(args.nodes, args.heap, "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name=f"switch-{args.seed}")
clocks: Any = Clocks(lab) if args.own_clocks else None
lab.found()
for name, shards in (("t", 3), ("f", 4), ("plain", 1)):
    reply = lab.create(
        name,
        shards,
        {"kind": "keyword", "n": "long", "m": "long"},
        number_of_groups=min(shards, 2),
        number_of_replicas=args.replicas if name == "t" else 2,
    )
    if reply[0] != 200:
        end(f"could not stage: {reply}", 2)
lab.call(0, "PUT", "/t/_alias/alias")
lab.fill("t", [(f"still-{n}", {"kind": "still", "n": n}) for n in range(args.still)])
lab.fill("t", [("s-counter", {"kind": "counter", "n": 0}), ("s-fresh", {"kind": "fresh", "n": 0})])
lab.fill("f", [(f"still-{n}", {"kind": "still", "n": n}) for n in range(300)])
for n in range(30):
    lab.call(0, "DELETE", f"/t/_doc/buried-{n}?version=9&version_type=external")
lab.green()

running, serial = True, itertools.count(10)
counts: collections.Counter[str] = collections.Counter()
broken: collections.Counter[str] = collections.Counter()
State = tuple[int, str | None]
models: dict[tuple[str, str], set[State]] = {}
given_up: set[tuple[str, str]] = set()
history: dict[str, list[tuple[int, int, str | None]]] = collections.defaultdict(list)
doubtful: set[str] = set()
wholes: list[tuple[list[int], dict[str, tuple[int, str]]]] = []
panels: list[dict[str, Any]] = []
troubles: list[list[Any]] = []
winners: set[int] = set()
chain_times: list[float] = []
calm: list[list[float]] = [[now() + 15, 1e9]]


def wrong(promise: str, *evidence: object) -> None:
    broken[promise] += 1
    if broken[promise] <= 4:
        say("WRONG", promise, *(str(each)[:500] for each in evidence))


def failed(what: str, reply: Any) -> None:
    text = (
        reply[1].get("error", {}).get("reason")
        if isinstance(reply[1], dict) and isinstance(reply[1].get("error"), dict)
        else reply[1]
    )
    counts[f"failed {what}: {reply[0]} {''.join(each for each in str(text)[:110] if not each.isdigit())}"] += 1
    time.sleep(0.2)


def is_excused(began: float, *nodes: int) -> bool:
    """Whether several nodes have been in trouble since then, or one of these."""
    return any(until > began and (len(victims) > 1 or victims[0] in nodes) for until, victims in troubles)


def text(doc: Any) -> str | None:
    return None if doc is None else json.dumps(doc, sort_keys=True)


def persist(lot: random.Random, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    while True:
        reply = lab.call(lot.choice(lab.nodes), method, path, body, 25)
        if reply[0] in (200, 201) or (reply[0] == 404 and "error" not in reply[1]):
            return reply
        if reply[0] == 404:
            wrong("M1 an index that exists is not found", path, reply)
        failed(method, reply)


def outcome(state: State, action: str, doc: dict[str, Any]) -> tuple[int, State]:
    version, old = state
    if old is None and action in ("update", "delete"):
        return 404, state
    if old is not None and action == "create":
        return 409, state
    new = {"update": json.loads(old or "{}") | doc, "delete": None}.get(action, doc)
    return 201 if old is None else 200, (version + 1, text(new))


def look(lot: random.Random, index: str, name: str) -> None:
    found = persist(lot, "GET", f"/{index}/_doc/{name}")[1]
    counts["GETs"] += 1
    seen = text(found.get("_source"))
    fits = {s for s in models[index, name] if s[1] == seen and (seen is None or s[0] == found["_version"])}
    if not fits:
        wrong("P5/W7/R1 a GET differs from the history", index, name, models[index, name], found)
        given_up.add((index, name))
    elif (index, name) not in given_up:
        models[index, name] = fits


def own(owner: int, index: str) -> None:
    """A write that got an error may have been applied, but only before what is sent later. One without an answer ends its document's use."""
    lot, ids, fresh = random.Random(f"{args.seed} {owner} {index}"), [f"{owner}-{n}" for n in range(60)], 60
    while running:
        writes = [
            (
                lot.choice(["index", "update", "update", "delete", "create"]),
                lot.choice(ids),
                {lot.choice("nm"): next(serial)},
            )
            for _ in range(lot.choice([1, 3, 5, 25]))
        ]
        lines = [
            json.dumps(line)
            for action, name, doc in writes
            for line in ({action: {"_id": name}}, {"update": {"doc": doc}, "delete": None}.get(action, doc))
            if line is not None
        ]
        target = lot.choice(["t", "alias"]) if index == "t" else index
        status, reply = lab.call(lot.choice(lab.nodes), "POST", f"/{target}/_bulk", "\n".join(lines) + "\n", 45)
        if status != 200:
            failed("bulk", (status, reply))
        if status == -1 or 400 <= status < 500:
            continue
        items = (
            [next(iter(item.values())) for item in reply["items"]]
            if status == 200
            else [{"status": status}] * len(writes)
        )
        for (action, name, doc), item in zip(writes, items, strict=True):
            states = models.setdefault((index, name), {(0, None)})
            results = [outcome(state, action, doc) for state in states]
            if item["status"] == 429:
                counts["writes refused"] += 1
            elif item["status"] == 0 or item["status"] >= 500:
                counts["writes of unknown fate"] += 1
                states |= {state for _, state in results}
                doubtful.add(f"{index}/{name}")
                if status == 0:
                    given_up.add((index, name))
            else:
                counts["writes acknowledged" if item["status"] < 300 else "writes with 404 or 409"] += 1
                fits = {
                    s for code, s in results if code == item["status"] and (code >= 300 or s[0] == item["_version"])
                }
                if not fits:
                    wrong("P5/W3/R1 a write's result differs from the history", index, name, action, states, item)
                    given_up.add((index, name))
                    continue
                models[index, name] = fits
                if index == "f" and item["status"] < 300:
                    history[name].append((item["_shard"], item["_seq_no"], next(iter(fits))[1]))
        for at, name in enumerate(ids):
            if (index, name) in given_up:
                ids[at], fresh = f"{owner}-{fresh}", fresh + 1
        name = lot.choice(ids)
        if (index, name) in models:
            look(lot, index, name)
        time.sleep(0.04 / args.pace)


def chain() -> None:
    lot, n = random.Random(args.seed), 0
    while running:
        n += 1
        for index, name in (("t", f"chain-{n % 7}"), ("f", f"chain-{n % 7}"), ("plain", "1")):
            persist(
                lot, "PUT", f"/{index}/_doc/{name}?version={n}&version_type=external_gte", {"kind": "chain", "n": n}
            )
            counts["writes acknowledged"] += 1
        chain_times.append(now())
        time.sleep(0.02 / args.pace)


def triple(name: str) -> str:
    return (
        f"SELECT (SELECT max(n) FROM {name} WHERE kind = 'chain'), (SELECT max(n) FROM f WHERE kind = 'chain'),"
        f" (SELECT max(n) FROM plain), (SELECT count(*) FROM {name} WHERE kind = 'still')"
    )


def judge(reply: Any, began: float, latest: bool) -> int:
    first, second, third, still = (each or 0 for each in reply["rows"][0])
    counts["answers"] += 1
    if not third <= second <= first <= third + 1:
        wrong("P2 a torn cut", reply)
    if still != args.still:
        wrong("P1 documents are missing", reply)
    if latest and third < bisect.bisect(chain_times, began):
        wrong("Q2 latest lacks a write", reply)
    if (
        not clocks
        and reply["cut"]["age_ms"] is not None
        and third < bisect.bisect(chain_times, began - reply["cut"]["age_ms"] / 1000 - 0.02)
    ):
        wrong("Q1 the age is too low", began, reply)
    return int(third)


def query(number: int) -> None:
    lot = random.Random(f"{args.seed} query {number}")
    earlier: collections.deque[Any] = collections.deque(maxlen=60)
    connection, seen = Http(lab, lot.choice(lab.nodes)), (None, 0)
    while running:
        way, began = lot.randrange(4), now()
        then = lot.choice(earlier) if earlier and way == 2 else None
        options = {"cut": then["cut"]["id"]} if then else {"freshness": "latest"} if way == 1 else {}
        reply = connection.call("POST", "/_sql", {"query": triple(lot.choice(["t", "alias"])), **options}, 20)
        if reply[0] != 200:
            failed("query at an id" if then else "query", reply)
            if (
                then
                and "not kept" in str(reply)
                and began - then["at"] < 25
                and not is_excused(then["at"], then["node"], connection.n)
            ):
                wrong("Q21 a cut ended early", then["at"], then["node"], connection.n, reply)
            elif reply[0] > 409 and not is_excused(began, connection.n):
                wrong("P6 a query failed on a sound node", began, connection.n, options, reply)
            if reply[0] <= 0:
                connection = Http(lab, lot.choice(lab.nodes))
        elif then:
            counts["answers"] += 1
            if then["rows"] != reply[1]["rows"]:
                wrong("Q21 one cut gave two answers", then, reply)
        else:
            third = judge(reply[1], began, way == 1)
            if seen[0] == connection.id and third < seen[1]:
                wrong("P3 a connection went back", seen, reply)
            seen = (connection.id, third)
            earlier.append(reply[1] | {"at": began, "node": connection.n})
        time.sleep(0.1 / args.pace)


def count() -> None:
    lot = random.Random(f"{args.seed} count")
    while running:
        reply = lab.call(lot.choice(lab.nodes), "GET", "/t/_count", timeout=20)
        if reply[0] == 200:
            counts["counts"] += 1
            if not args.still <= reply[1]["count"] <= args.still + 7 + 200 + len(given_up):
                wrong("W9 a count is out of range", reply)
        time.sleep(0.5)


def increment(number: int) -> None:
    """Racing conditional writes. A version has at most one winner, and a 409 for a condition that is met needs a switch."""
    lot = random.Random(f"{args.seed} increment {number}")
    while running:
        found = persist(lot, "GET", "/t/_doc/s-counter")[1]
        condition = f"if_seq_no={found['_seq_no']}&if_primary_term={found['_primary_term']}"
        body = {"kind": "counter", "n": found["_source"]["n"] + 1}
        time.sleep(lot.choice([0, 0, 0.2, 1.5]))
        status, reply = lab.call(lot.choice(lab.nodes), "PUT", f"/t/_doc/s-counter?{condition}", body, 45)
        if status == 200:
            counts["increments"] += 1
            if reply["_version"] != found["_version"] + 1 or body["n"] in winners:
                wrong("W4 a condition on an old version was met", found, reply)
            winners.add(body["n"])


def refresh() -> None:
    lot = random.Random(f"{args.seed} refresh")
    while running:
        n, began = next(serial), now()
        path = f"/t/_doc/s-fresh?refresh=wait_for&version={n}&version_type=external"
        status, reply = lab.call(lot.choice(lab.nodes), "PUT", path, {"kind": "fresh", "n": n}, 45)
        if status == 200 and not reply.get("refresh_timed_out"):
            answer = lab.sql(lot.choice(lab.nodes), "SELECT n FROM t WHERE kind = 'fresh'", 20)
            if answer[0] == 200 and calm[-1][0] < began and now() < calm[-1][1]:
                counts["refreshes"] += 1
                if answer[1]["rows"][0][0] < n:
                    wrong("W10 a query lacks a refreshed write", reply, answer)
        time.sleep(0.2)


def name_cuts() -> None:
    """Keeps a named cut through a few switches and faults, and reads it again and again."""
    lot = random.Random(f"{args.seed} named")
    sql = f"{triple('t')}, (SELECT sum(m) FROM t), (SELECT count(*) FROM alias)"
    while running:
        name, began, first = f"kept-{next(serial)}", now(), None
        made = lab.call(lot.choice(lab.nodes), "PUT", f"/_cuts/{name}", {"indices": ["t", "f", "plain"]}, 45)
        if made[0] != 200:
            failed("named cut", made)
        for _ in range(25 * (made[0] == 200)):
            asked, reply = now(), lab.sql(lot.choice(lab.nodes), sql, 20, cut=name)
            if reply[0] == 200:
                counts["answers at named cuts"] += 1
                first = first or reply[1]["rows"]
                if (
                    reply[1]["rows"] != first
                    or first[0][2] < bisect.bisect(chain_times, began)
                    or first[0][0] > first[0][2] + 1
                ):
                    wrong("N1/N2 a named cut differs", name, first, reply)
            elif 400 <= reply[0] < 429 or (calm[-1][0] < asked and now() < calm[-1][1]):
                wrong("N2/R6 a named cut fails", name, reply)
            time.sleep(running)
        while running and lab.call(lot.choice(lab.nodes), "DELETE", f"/_cuts/{name}")[0] not in (200, 404):
            time.sleep(0.5)
        time.sleep(3 * running)


def follow(index: str, path: str, size: int) -> None:
    """Drops one answer in ten, and holds each whole copy against SQL at its cut. Those of `f` are held against the writers' history too."""
    lot = random.Random(f"{args.seed} {path} {size}")
    copy: dict[str, tuple[int, str]] = {}
    position, last_cut = None, 0
    while running:
        body = {"size": size, "explain_cut": True} | ({"after": position} if position else {})
        status, page = lab.call(lot.choice(lab.nodes), "POST", path, body, 25)
        if status == 409:
            counts[f"feed of {index} began again"] += 1
            if index == "f":
                wrong("F2 a fresh position was refused", page)
            copy, position = {}, None
            continue
        if status != 200:
            failed(f"feed of {index}", (status, page))
            if 400 <= status < 500 and status != 429:
                wrong("F2 a position was refused", status, page)
            continue
        if lot.random() < 0.1:
            continue
        counts["pages"] += 1
        if len(page["changes"]) > size:
            wrong("F5 a page is too long", size, len(page["changes"]))
        for change in page["changes"]:
            if change["_version"] < copy.get(change["_id"], (0, ""))[0]:
                wrong("F1 a document went back", index, change, copy[change["_id"]])
            if change.get("deleted"):
                copy.pop(change["_id"], None)
            else:
                copy[change["_id"]] = (change["_version"], text(change["_source"]) or "")
        position = page["position"]
        if page["whole"]:
            cut = int(page["cut"]["id"])
            if cut < last_cut:
                wrong("F1 the feed's cut went back", cut, last_cut)
            last_cut = cut
            if index == "f":
                numbers = page["cut"]["seq_no"]
                wholes.append(
                    (
                        numbers["f"] if isinstance(numbers, dict) else numbers,
                        {k: v for k, v in copy.items() if k[0] != "s"},
                    )
                )
            sql = f'SELECT _id, ".version", _source FROM {index}' + " WHERE _id NOT LIKE 's%'"
            reply = lab.sql(lot.choice(lab.nodes), sql, 20, cut=page["cut"]["id"])
            if reply[0] == 200:
                counts["whole copies compared with SQL"] += 1
                rows = {
                    row[0]: (row[1], text(json.loads(row[2]) if isinstance(row[2], str) else row[2]))
                    for row in reply[1]["rows"]
                }
                mine = {k: v for k, v in copy.items() if k[0] != "s"}
                if rows != mine or len(copy) - len(mine) != (args.still + 2 if index == "t" else 300):
                    wrong(
                        "F1 a whole copy differs from SQL",
                        index,
                        page["cut"],
                        len(copy) - len(mine),
                        sorted(set(rows.items()) ^ set(mine.items()))[:6],
                    )
            else:
                failed("query at a feed's cut", reply)
            time.sleep(lot.choice([0.1, 0.3, 0.3, 3]) / args.pace)
            if lot.random() < 0.03:
                copy, position = {}, None


def panel(key: str, window: int, node: int, table: str) -> None:
    began = now()
    reply = lab.sql(
        node, triple(table), 40, cut_key=key, freshness="latest", settings={"cutline.cut_window": f"{window}s"}
    )
    entry = {"key": key, "window": window, "node": node, "began": began, "ended": now(), "cut": None}
    if reply[0] == 200:
        counts["panels"] += 1
        entry |= {"cut": int(reply[1]["cut"]["id"]), "rows": reply[1]["rows"], "third": judge(reply[1], 0, False)}
    else:
        failed("panel", reply)
        if reply[0] != 409 and not is_excused(began, node):
            wrong("C5/P6 a panel failed on a sound node", began, node, reply)
    panels.append(entry)


def view(viewer: int) -> None:
    lot, loads = random.Random(f"{args.seed} viewer {viewer}"), 0
    while running:
        loads += viewer % 2
        for _ in range(4):
            spawn(panel, f"{viewer}.{loads}", [1, 2, 5][viewer % 3], lot.choice(lab.nodes), "t")
            time.sleep(lot.choice([0, 0, 0.05, 0.3]))
        time.sleep(lot.uniform(0.5, 3) / args.pace)


def switch() -> None:
    lot = random.Random(args.seed)

    def ask(method: str, path: str, body: Any = None) -> Any:
        return lab.call(lot.choice(lab.nodes), method, f"/t/_reshape{path}", body, 10)

    while running:
        status, state = ask("GET", "")
        if status == 404:
            shards = lot.randrange(1, 7)
            shape = {"number_of_shards": shards, "number_of_groups": lot.randint(1, min(shards, 3))}
            ask("POST", "", {"settings": shape, "max_pause": lot.choice(["750ms", "3s", "3s"])})
        elif status == 200 and state["stage"] == "stopped":
            wrong("R7 a reshape stopped", state)
            ask("DELETE", "?force=true")
        elif status == 200 and not state["will_switch"]:
            counts["switches"] += 1
            time.sleep(lot.uniform(1, 3))
            if lot.random() < 0.15:
                ask("DELETE", "")
            else:
                ask("POST", "/_revert" if state["serving"] == "new" else "/_switch")
        elif status == 200:
            counts[f"stage {state['stage']} {str(state['problem'])[:80]}"] += 1
        time.sleep(0.4)


def await_seal(limit: float) -> int | None:
    logs = {n: open(f"{lab.dir}/n{n}.log") for n in lab.nodes}
    for log in logs.values():
        log.seek(0, os.SEEK_END)
    until = now() + limit
    while now() < until:
        for n, log in logs.items():
            if "is SEALING" in log.read():
                return n
        time.sleep(0.002)
    return None


def deal(lot: random.Random, fault: str) -> None:
    driver = await_seal(45)
    counts["faults"] += 1
    counts["faults at a seal"] += driver is not None
    driver = lab.aim("assembler", lot) if driver is None else driver
    time.sleep(lot.choice([0, 0.01, 0.03, 0.06, 0.1, 0.15]))
    calm[-1][1] = now()
    other = lot.choice(lab.others(driver))
    off = {"power-leader": [driver], "power-other": [other], "power-two": [driver, other]}.get(fault, [])
    off = list(lab.nodes) if fault.startswith("power-all") else off
    is_single = fault.endswith(("-leader", "-other")) or fault in ("resets", "hung-disk")
    victims = [other if fault.endswith("-other") else driver] if is_single else list(lab.nodes)
    troubles.append([1e9, victims])
    if off:
        lab.power_off(*off)
    say(fault, f"driver n{driver}, other n{other}")
    if fault == "power-all-wipe":
        lab.wipe(lot.choice([driver, other]))
    elif fault == "split-leader":
        lab.split([driver], lab.others(driver))
    elif fault == "deaf-leader":
        lab.drop(lab.others(driver), [driver])
    elif fault == "link-leader":
        lab.split([driver], [other])
    elif fault == "slow-leader":
        lab.delay(driver, 400)
    elif fault == "split-other":
        lab.split([other], lab.others(other))
    elif fault == "mute-leader":
        lab.drop([driver], lab.others(driver))
    elif fault == "pause-other":
        lab.signal(other, "STOP")
    elif fault == "slow-other":
        lab.delay(other, 1000)
    elif fault == "split-some":
        some = lot.sample(lab.others(driver), max(1, args.nodes // 5))
        lab.split(some, lab.others(*some))
    elif fault == "links":
        for _ in range(args.nodes):
            pair = lot.sample(lab.nodes, 2)
            lab.drop(pair[:1], pair[1:])
    elif fault == "pause-some":
        for n in lot.sample(lab.others(driver), max(1, args.nodes // 5)):
            lab.signal(n, "STOP")
    elif fault == "slow-some":
        for n in lot.sample(lab.others(driver), max(1, args.nodes // 5)):
            lab.delay(n, 1200)
    elif fault == "resets":
        lab.reset(driver, 30)
    elif fault == "hung-disk":
        lab.disk[driver].set(6000)
    elif fault == "pause-leader":
        lab.signal(driver, "STOP")
    elif fault == "suspend-leader":
        clocks.suspend([driver], lot.uniform(4, 12))
    elif fault == "suspend-other":
        clocks.suspend([other], lot.uniform(4, 12))
    elif fault == "jumps":
        for _ in range(20):
            clocks[lot.choice(lab.nodes)].jump(lot.choice([0.3, 1, 3, 6]))
            time.sleep(0.5)
    time.sleep(lot.uniform(0, 2) if off else lot.uniform(3, 9) * args.length)
    lab.heal()
    for n in lab.nodes:
        lab.signal(n, "CONT")
    if clocks:
        clocks.mend()
    for n in off:
        lab.start(n)
    if fault == "power-all-twice":
        lab.listening(0)
        time.sleep(lot.uniform(0, 3))
        lab.power_off(*off)
        for n in off:
            lab.start(n)
    took = lab.green()
    say("well after", took, dict(broken))
    if took is None or lab.exited():
        wrong("O3 not well", lab.trouble, lab.exited())
    troubles[-1][0] = now() + 2
    calm.append([now() + 2, 1e9])


def guarded(client: Callable[..., None], *more: Any) -> None:
    try:
        client(*more)
    except Exception:
        traceback.print_exc()
        counts["a client broke"] += 1


clients: list[tuple[Any, ...]] = [
    (own, 0, "t"),
    (own, 1, "t"),
    (own, 2, "t"),
    (own, 3, "f"),
    (own, 4, "f"),
    (chain,),
    (query, 0),
    (query, 1),
    (count,),
    (switch,),
]
clients += [(increment, 0), (increment, 1), (refresh,), (name_cuts,)]
clients += [
    (follow, "f", "/f/_changes", 40),
    (follow, "f", "/f/_changes/named", 5000),
    (follow, "t", "/alias/_changes", 4000),
]
threads = [spawn(guarded, *client) for client in clients + [(view, viewer) for viewer in range(6)]]
dice, kinds = random.Random(args.seed), args.faults.split(",")
time.sleep(10)
for turn in range(args.rounds):
    deal(dice, kinds[turn % len(kinds)])
    if broken["O3 not well"]:
        break
    time.sleep(5)
time.sleep(8)
running = False
for thread in threads:
    thread.join(30)
if not broken["O3 not well"]:
    for n in range(30):
        if (
            now() < 560
            and lab.call(0, "PUT", f"/t/_doc/buried-{n}?version=8&version_type=external", {"n": 0})[0] != 409
        ):
            wrong("R2/W15 a remembered delete was forgotten", n)
    for index, name in list(models):
        look(dice, index, name)
    for index in ("t", "f"):
        for node in list(lab.nodes)[:5]:
            reply = lab.sql(node, f'SELECT _id, ".version", _source FROM {index}', freshness="latest")
            rows = {
                row[0]: (row[1], text(json.loads(row[2]) if isinstance(row[2], str) else row[2]))
                for row in reply[1]["rows"]
            }
            for (of, name), states in models.items():
                if of == index and not any(rows.get(name) == s or (name not in rows and s[1] is None) for s in states):
                    wrong("P1/P5 the last rows differ", index, name, states, rows.get(name))
lab.kill(*lab.nodes)

numbers_used = collections.Counter((shard, seq) for writes in history.values() for shard, seq, _ in writes)
for number in [number for number, uses in numbers_used.items() if uses > 1]:
    wrong("W6 a number was used twice", number)
for cut, copy in wholes:
    counts["whole copies compared with the history"] += 1
    for name, writes in history.items():
        if f"f/{name}" not in doubtful:
            at = bisect.bisect(writes, cut[writes[0][0]], key=lambda write: write[1])
            if (writes[at - 1][2] if at else None) != copy.get(name, (0, None))[1]:
                wrong(
                    "F1 a whole copy differs from the history",
                    name,
                    cut,
                    copy.get(name),
                    writes[max(0, at - 2) : at + 1],
                )
by_key = collections.defaultdict(list)
for entry in sorted(panels, key=lambda entry: entry["began"]):
    by_key[entry["key"]].append(entry)
for of_key in by_key.values():
    first, answered = of_key[0], [entry for entry in of_key if entry["cut"] is not None]
    within = [entry for entry in answered if entry["ended"] < first["began"] + first["window"]]
    if len({(entry["cut"], str(entry["rows"])) for entry in within}) > 1:
        wrong("C1 two cuts in one window", within)
    for entry in answered:
        if entry["third"] < bisect.bisect(chain_times, first["began"]):
            wrong("C3 a key's cut lacks a write from before its first statement", first, entry)
        for newer in [each for each in answered if each["ended"] < entry["began"] and each["cut"] > entry["cut"]][:1]:
            wrong("C5 a key went back", newer, entry)
for what, times in sorted(counts.items()):
    say(times, what)
if +broken:
    end(f"BUG: {dict(+broken)}", 1)
if counts["a client broke"] or not counts["switches"]:
    end("could not stage: a client broke, or no switch was made", 2)
end("ok", 0)
