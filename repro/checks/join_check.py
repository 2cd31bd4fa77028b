"""Holds random joins against SQLite at their cuts, beside unkind writes and faults (P1, Q21, Q25, N2, M8, B4).

Panels are drawn from a grammar and then repeat with fresh values, so that nodes lay out, prepare and keep what they would
for dashboards. They go over both ports, at new, old and named cuts. Followers of the feed are judged too. Needs root, as promise_check.py does.
"""

import argparse
import collections
import concurrent.futures
import multiprocessing
import os
import random
import re
import shutil
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lib.postgres import Postgres
from lib.promise_lab import Http, Lab, Pg, PgError, enter, now, say, spawn
from lib.shop_judge import Answer, faults_among, faults_in_postgres, load_versions
from lib.shop_queries import class_panel, fill, panel
from lib.shop_writes import FIELDS, Shop, Writer, skewed
from lib.verdict import end

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--heap", default="900m")
parser.add_argument("--sales", type=int, default=20_000)
parser.add_argument("--stores", type=int, default=1_500)
parser.add_argument("--panels", type=int, default=30, help="how many are in use at a time")
parser.add_argument("--calm", type=int, default=30, help="seconds before the faults, and a third of that after each")
parser.add_argument(
    "--faults", default="kill,reload,restart,pause,forget,partition,wipe", help="or burst, upgrade or none"
)
parser.add_argument("--mode", default="on", help="of cutline.projections and cutline.key_numbers")
parser.add_argument("--knobs", default="", help="seeds that turn the nodes' thresholds, one for each, with commas")
parser.add_argument("--opts", default="", help="flags for the nodes' JVMs, as --opts='-D...'")
parser.add_argument("--earlier", help="begins on this built checkout, for the fault `upgrade`")
parser.add_argument(
    "--windows", action="store_true", help="joins a few days of sales, which lie by time, to many stores"
)
parser.add_argument("--classes", action="store_true", help="draws only panels that suit sets of classes")
parser.add_argument("--named", type=int, default=1, help="requests at named cuts, for nine others over HTTP")
parser.add_argument("--postgres", help="the folder of PostgreSQL's programs, which then judges in place of SQLite")
parser.add_argument("--most-judged", type=int, default=6_000)
args = parser.parse_args()
draw = class_panel if args.classes else panel

enter()
lot = random.Random(args.seed)
MODES = f"-Dcutline.projections={args.mode} -Dcutline.key_numbers={args.mode}"
lab = Lab(args.nodes, args.heap, f"-ea -Dcutline.cores=2 {MODES} {args.opts}", name=f"joins-{args.seed}")
for node, seed in enumerate(filter(None, args.knobs.split(","))):
    lab.extra[node] = {"CUTLINE_JAVA_OPTS": f"{lab.opts} -Dtests.knob_seed={seed}"}
latest_build, lab.product = lab.product, args.earlier or lab.product
lab.found()
shop = Shop(lab, args.sales, args.stores, args.windows)
writers = {
    "sales": Writer(shop, "sales", 6, f"{args.seed}a"),
    "people": Writer(shop, "people", 2, f"{args.seed}b"),
    "stores": Writer(shop, "stores", 3, f"{args.seed}c", "stores_3"),
}
panels = [draw(lot, args.windows) for _ in range(args.panels)]
answers: list[Answer] = []
failures: list[tuple[float, float, int, str]] = []
victims: list[tuple[float, float, int]] = []
named: list[str] = []
bursting = threading.Event()
running = True


def insist(method: str, path: str, body: Any = None) -> None:
    for _ in range(20):
        status, reply = lab.call(lot.choice(lab.nodes), method, path, body)
        if status == 200:
            return
        time.sleep(1)
    end(f"could not stage: {method} {path}: {reply}", 2)


def keep_writing(table: str, usual: int) -> None:
    """Now and then a fifth of the table changes at once, a class goes, or other keys turn hot."""
    dice = random.Random(f"{args.seed}{table}")
    while running:
        writer, luck = writers[table], dice.random()
        if table == "stores" and bursting.is_set():
            writer.change(4000)
            continue
        if luck < 0.01:
            writer.empty_a_class()
        elif luck < 0.013:
            shop.hottest = dice.randrange(args.stores)
        else:
            writer.change(min(2000, writer.count // 5) if luck < 0.03 else dice.randint(1, usual))
        time.sleep(dice.choice([0.05] * 40 + [2]))


def over_http(link: Http, dice: random.Random, text: str) -> Answer | str:
    query, params = fill(text, dice, binds=dice.random() < 0.6)
    request: dict[str, Any] = {"query": query, "params": params, "explain_cut": True}
    how = dice.choice(["new"] * 6 + ["latest", "old", "old"] + ["named"] * args.named)
    recent = [a for a in answers[-400:] if now() - a.seconds < 15 and not a.how.endswith(("named", "feed"))]
    recent = [a for a in recent if all((table in a.query) >= (table in query) for table in FIELDS)]
    if how == "latest":
        request["freshness"] = "latest"
    elif how == "old" and recent:
        request["cut"] = dice.choice(recent).cut["id"]
    elif how == "named" and named:
        request["cut"] = dice.choice(named)
    status, reply = link.call("POST", "/_sql", request)
    if status != 200:
        return "" if status == 409 and "alias" in str(reply) else f"{status} {reply} for {request}"
    return Answer(now(), f"n{link.n}, {how}", query, params, reply["cut"], reply["rows"])


def keep_asking(node: int) -> None:
    dice, link, session = random.Random(f"{args.seed}n{node}"), Http(lab, node), None
    while running:
        began, text = now(), panels[skewed(dice, len(panels))] if dice.random() < 0.85 else draw(dice, args.windows)
        if dice.random() < 0.7:
            outcome = over_http(link, dice, text)
        else:
            query = fill(text, dice, binds=False)[0]
            try:
                session = session or Pg(lab, node)
                rows = session.query(query)
                outcome = Answer(now(), f"n{node}, SQL port", query, [], session.last_cut(), rows)
            except (PgError, OSError) as e:
                outcome, session = f"{e} for {query}", None
        if isinstance(outcome, Answer):
            answers.append(outcome)
        elif outcome:
            failures.append((began, now(), node, outcome))
            time.sleep(0.3)
        if dice.random() < 0.005:
            panels[dice.randrange(len(panels))] = draw(dice, args.windows)


def keep_following(table: str, path: str) -> None:
    """Keeps a copy by the feed, and notes it as an answer whenever it is whole. Now and then it drops a page, or begins anew."""
    dice, copy, position = random.Random(f"{args.seed}{path}"), dict[str, Any](), dict[str, str]()
    digest = f"SELECT count(*), total(_id), total(_id % 97 * num), total(length(code)) FROM {table}"
    while running:
        began, node, size = now(), dice.choice(lab.nodes), dice.choice([1, 50, 3000, 10_000])
        status, page = lab.call(node, "POST", path, position | {"size": size, "explain_cut": True}, 10)
        if status == 200 and dice.random() < 0.9:
            copy |= {change["_id"]: change.get("_source") for change in page["changes"]}
            position, docs = {"after": page["position"]}, {int(id): doc for id, doc in copy.items() if doc is not None}
            if page["whole"]:
                weighed = sum(id % 97 * (doc.get("num") or 0) for id, doc in docs.items())
                row = [len(docs), sum(docs), weighed, sum(len(doc.get("code") or "") for doc in docs.values())]
                cut = page["cut"] | {"seq_no": {table: page["cut"]["seq_no"]}}
                answers.append(Answer(now(), f"n{node}, feed", digest, [], cut, [row]))
        elif 400 <= status < 500 and status != 429 and (status, table) != (409, "stores") and not args.earlier:
            failures.append((began, now(), node, f"{status} {page} for {path}"))
        if status == 409 or dice.random() < 0.01:
            copy, position = {}, {}
        time.sleep(dice.random())


def stop_for(victim: int, seconds: float, meanwhile: Callable[[], object] = lambda: None) -> None:
    lab.kill(victim)
    meanwhile()
    time.sleep(seconds)
    lab.start(victim)


def restart(victim: int) -> None:
    lab.signal(victim, "TERM")
    lab.process[victim].wait()
    stop_for(victim, 0)


def pause(victim: int) -> None:
    for _ in range(8):
        lab.signal(victim, "STOP")
        time.sleep(lot.uniform(0.1, 1.5))
        lab.signal(victim, "CONT")
        time.sleep(0.3)


def partition(victim: int) -> None:
    lab.split([victim], lab.others(victim))
    time.sleep(6)
    lab.heal()


def old_disk(victim: int) -> None:
    lab.keep_copy(victim)
    time.sleep(8)
    stop_for(victim, 0, lambda: lab.put_copy_back(victim))


def reload(_: int) -> None:
    """The alias moves to other stores with the same keys. The named cuts keep the earlier ones."""
    old = writers["stores"]
    new = Writer(shop, "stores", old.shards + 1, f"{args.seed}{old.shards}", f"stores_{old.shards + 1}")
    moves = [{verb: {"index": w.index, "alias": "stores"}} for verb, w in (("remove", old), ("add", new))]
    insist("POST", "/_aliases", {"actions": moves})
    writers["stores"] = new


def burst(_: int) -> None:
    """The stores change as fast as they can."""
    bursting.set()
    time.sleep(12)
    bursting.clear()


def upgrade(victim: int) -> None:
    lab.product = latest_build
    restart(victim)


def name_a_cut() -> None:
    name = f"cut{len(named)}"
    insist("PUT", f"/_cuts/{name}", {"indices": [writer.index for writer in writers.values()]})
    named.append(name)


FAULTS: dict[str, Callable[[int], object]] = {
    "kill": lambda victim: stop_for(victim, 4),
    "forget": lambda victim: stop_for(victim, 0, lambda: shutil.rmtree(f"{lab.data(victim)}/joins", True)),
    "wipe": lambda victim: stop_for(victim, 0, lambda: lab.wipe(victim)),
    "finish": lambda _: insist("POST", "/_cluster/_finish_upgrade"),
    "old-disk": old_disk,
    "restart": restart,
    "pause": pause,
    "partition": partition,
    "reload": reload,
    "burst": burst,
    "upgrade": upgrade,
}

insist("PUT", "/stores_3/_alias/stores")
insist("POST", "/_refresh")
threads = [spawn(keep_writing, *each) for each in (("sales", 120), ("stores", 12), ("people", 3))]
threads += [spawn(keep_following, *each) for each in (("sales", "/sales/_changes/f"), ("stores", "/stores/_changes"))]
threads += [spawn(keep_asking, node) for node in lab.nodes]
time.sleep(args.calm / 2)
name_a_cut()
time.sleep(args.calm / 2)
for turn, name in enumerate(name for name in args.faults.split(",") if name != "none"):
    victim, began = (args.seed + turn) % args.nodes, now()
    learners = sum(row["learner"] == "true" and row["node"] == f"n{victim}" for row in lab.table("shards"))
    say(f"{name} on n{victim}, which learns {learners} shards, after {len(answers)} answers")
    FAULTS[name](victim)
    if lab.green() is None:
        failures.append((now(), now(), -1, f"not well after {name}: {lab.trouble}"))
        break
    victims += [(began, now(), victim)] * (name != "burst")
    if turn % 3 == 2 or args.named > 1:
        name_a_cut()
    time.sleep(args.calm / 3)
running = False
for thread in threads:
    thread.join(60)
counts: collections.Counter[str] = collections.Counter()
for node in lab.nodes:
    for line in str(lab.call(node, "GET", "/metrics")[1]).splitlines():
        if re.match(r"cutline_(join|program|class)", line) and float(line.split()[-1]):
            counts[line.split()[0].removeprefix("cutline_")] += int(float(line.split()[-1]))
say("since each node's start:", dict(counts))
say(lab.call(0, "GET", "/_cat/projections?v")[1])
failures += [(now(), now(), -1, f"n{node} exited with {code}") for node, code in lab.exited().items()]
lab.kill(*lab.nodes)
if any(thread.is_alive() for thread in threads):
    end("could not stage: a client never ended", 2)

for changes in shop.history.values():
    changes.sort(key=lambda change: change.seq)
judged = sorted(lot.sample(answers, min(len(answers), args.most_judged)), key=lambda a: int(a.cut["id"]))
cores = len(os.sched_getaffinity(0))
wrong, for_sqlite = list[str](), [answer for answer in judged if answer.how.endswith("feed") or not args.postgres]
if args.postgres:
    joins = [answer for answer in judged if not answer.how.endswith("feed")]
    with Postgres(args.postgres) as postgres, concurrent.futures.ThreadPoolExecutor(cores) as judges:
        load_versions(postgres, shop.history)
        for faults in judges.map(lambda core: faults_in_postgres(postgres, joins[core::cores]), range(cores)):
            wrong += faults
shares = [for_sqlite[len(for_sqlite) * i // cores : len(for_sqlite) * (i + 1) // cores] for i in range(cores)]
with concurrent.futures.ProcessPoolExecutor(cores, multiprocessing.get_context("fork")) as pool:
    wrong += [fault for faults in pool.map(faults_among, [shop.history] * cores, shares) for fault in faults]
failed = [
    f"at {t0:.1f}s on n{node}: {why}"
    for t0, t1, node, why in failures
    if not any(node == victim and t0 <= to and t1 >= since for since, to, victim in victims)
]
logs = "".join(Path(lab.dir, f"n{node}.log").read_text() for node in lab.nodes)
crashes = collections.Counter(
    re.findall(r"java\.lang\.(?:Assertion|\w*Index|Null|IllegalS|ClassCast).*\n\tat io.cutline.*", logs)
)
failed += [f"{count} times in a log: {crash}" for crash, count in crashes.items()]
for kind, cases in (("WRONG", wrong), ("FAILED", failed)):
    for case in cases[:12]:
        print(kind, case[:1200])
say(f"{sum(map(len, shop.history.values()))} writes, {len(answers)} answers, {len(judged)} of them judged")
say(dict(collections.Counter(answer.how.partition(", ")[2] for answer in judged)))
if wrong or failed:
    end(f"BUG: {len(wrong)} answers were wrong, and {len(failed)} requests failed on sound nodes", 1)
end("ok", 0)
