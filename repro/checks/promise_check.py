"""Records what clients send and get back while nodes fail under load, and holds that record against each promise of promises.md.

    PRODUCT=/a/built/checkout SCRATCH=/some/folder python3 promise_check.py --seed 1 --nodes 5 --faults network,kill@assembler --seconds 20

It prints a line for each promise, and exits with 1 if any is broken, or 2 if it could not run. It shares no code with `bin/cutline check`.
It needs root: see promise_lab.py. The record and the nodes' logs stay under SCRATCH. A seed repeats the draws, but not the timing.

    --stories all      in place of faults, the stories of promise_stories.py
    --judge RECORD     judges an earlier record again
    --doctor RECORD    spoils a sound record in many ways, and shows that the judge notices each
"""
import argparse, pickle, resource, sys
sys.dont_write_bytecode = True
from lib.promise_faults import *
from lib.clocks import Clocks
from lib.promise_clock_faults import ClockFaults
from lib.promise_judge import Judge, acked
from lib import promise_stories

SETS = {
    "process": "kill,pause,sigterm@assembler,sigterm@leader,power,stutter,starve,empty-disk,old-disk,crash-loop,corrupt",
    "network": "partition,deaf,mute,link@leader,link@assembler,loss@leader,loss@assembler,slow@leader,slow@assembler,flap,narrow,large-packets",
    "disk": "slow-disk:300,slow-disk@leader,slow-disk@assembler,hung-disk@leader,hung-disk@assembler,frozen-disk,failing-disk,full-disk",
    "several": "kill-all,power-all,power-all-old,power-all-lagging,stale-wiped-down,two-down,storm",
    "upkeep": "replicas,recreate,drain,lost-shard,outage",
    "worst": "full-disks,woken,needless-override,metadata-loss,struck-drain",
    "changes": "snapshot,births,forgotten,snapshot:1,births:1,forgotten:1,tumult,tumult:1",
    "erratic": "dead-disk,frozen-files,frozen-disk-and-log,flaky-disk,resets,few-files,clocks,flaky-disks,resets-all,few-files-all,pause-all,sigterm-all,thin",
    "own-clocks": "suspend@assembler,suspend@leader,stopping-clock@assembler,stopping-clock@leader,jumping-clock@assembler,jumping-clock@leader,stopping-pair",
    "all-clocks": "stopping-clocks,wild-clocks,wild-clocks:1",
    "overload": "heavy-query,stalled-clients,query-flood,write-flood,mixed-flood,cold",
}

def doctor(path):
    def pick(record, kind, test=lambda r: True): found = [r for r in record if r["kind"] == kind and test(r)]; return found[len(found) // 2]
    answer = lambda record, name, test=lambda q: True: pick(record, "query", lambda q: q["name"] == name and q.get("rows") and "txn" not in q and test(q))
    def rewind(q, index, by=40): q["cut"][index] = [max(-1, seq - by) for seq in q["cut"][index]]
    def lose(record):
        w = pick(record, "write", lambda w: w["index"] == "log" and acked(w))
        for f in record:
            if f["kind"] == "final": f["rows"] = [row for row in f["rows"] if row[0] != w["id"]]
    def stale_get(record):
        g = pick(record, "get", lambda g: g["id"] == "merge0" and g.get("doc")); g["t0"] += 20; g["t1"] += 20
    def calm(record): faults = [f for f in record if f["kind"] == "fault"]; return lambda q: not any(f["t0"] - 6 < q["t0"] < f["t2"] + 1 for f in faults)
    def beside(record): f = pick(record, "fault", lambda f: f["single"]); return lambda q: f["t0"] < q["t0"] and q["t1"] < f["t2"] and q["node"] not in f["victims"]
    def fail(q): del q["cut"]; q["error"] = "503"
    def twice(record): w = pick(record, "write", lambda w: w["id"] == "count0" and w["condition"] and w["status"] == 409); w.update(status=200, shard=0, seq=10 ** 6, term=1, version=w["read_version"] + 1)
    def overtaken(record): w = pick(record, "write", lambda w: w["index"] == "log" and acked(w)); w.update(status=503, t0=w["t0"] - 5, t1=w["t0"] - 4)
    def bump(r, key, by): r[key] += by
    cases = {
        "P1": lambda r: answer(r, "pairs")["rows"].pop(), "P2": lambda r: rewind(answer(r, "all"), "b"), "P3": lambda r: rewind(answer(r, "spend", lambda q: not q.get("pulse")), "a"),
        "P4": lambda r: [q.update(age=2000) for q in r if q["kind"] == "query" and q["name"] == "idle"], "P5": lose, "P5 late": overtaken, "P6": lambda r: fail(answer(r, "spend", beside(r))),
        "W2": lambda r: pick(r, "write", lambda w: w["index"] == "log" and acked(w)).update(status=429), "W3": lambda r: bump(pick(r, "write", lambda w: w.get("expect") and acked(w) and w["version"] > 1), "version", 1),
        "W4": twice, "W5": lambda r: pick(r, "get", lambda g: g["id"] == "merge0" and g.get("doc"))["doc"].update(f0=1), "W6": lambda r: bump(pick(r, "write", lambda w: w["index"] == "log" and acked(w)), "seq", -5),
        "W7": stale_get, "W8": lambda r: pick(r, "get", lambda g: g["status"] == 404 and g.get("seq") and not g.get("doomed")).update(seq=None), "W9": lambda r: bump(pick(r, "count", lambda c: c["count"]), "count", -500),
        "W10": lambda r: rewind(answer(r, "all", lambda q: q.get("after") and calm(r)(q)), "log"), "Q1": lambda r: answer(r, "all", calm(r)).update(age=0),
        "Q2": lambda r: answer(r, "all", lambda q: q.get("pulse") and calm(r)(q)).update(fresh="latest"), "Q3": lambda r: rewind(answer(r, "spend", lambda q: q["floor"] and "a" in q["floor"]["seq_no"]), "a", 400),
        "Q4": lambda r: answer(r, "idle").update(age=31000), "Q5": lambda r: rewind(pick(r, "query", lambda q: q.get("txn") and q["name"] == "spend" and "cut" in q), "a", 1),
        "Q6": lambda r: bump(answer(r, "stream")["rows"][0], 0, -1), "Q11": lambda r: answer(r, "pairs", lambda q: q.get("copy"))["rows"].append([1, 1]),
    }
    if any(r.get("also") == "Q22" for r in pickle.load(open(path, "rb"))):
        cases |= {"Q21": lambda r: answer(r, "by_seller", lambda q: "Q21" in q["also"])["rows"].pop(), "Q22": lambda r: answer(r, "dear", lambda q: q["also"] == "Q22")["rows"].pop(), "Q24": lambda r: bump(answer(r, "revenue", lambda q: "Q24" in q["also"])["rows"][0], 2, 1)}
    if any("named" in r and r["kind"] == "query" for r in pickle.load(open(path, "rb"))):
        cases |= {"N1": lambda r: bump(answer(r, "export", lambda q: "named" in q), "named", 20), "N2": lambda r: answer(r, "few", lambda q: "named" in q)["rows"].pop(), "V1": lambda r: answer(r, "latest")["rows"].pop()}
    before, missed = Judge(pickle.load(open(path, "rb"))), []
    for promise, spoil in cases.items():
        record = pickle.load(open(path, "rb")); spoil(record); caught = len(Judge(record).broken[promise.split()[0]]) > len(before.broken[promise.split()[0]])
        print(f"{promise:4}", "caught" if caught else "MISSED", flush=True); missed += [promise] * (not caught)
    sys.exit(1 if missed else 0)

def main():
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, epilog="\n".join(f"{name}: {faults}" for name, faults in SETS.items()))
    p.add_argument("--seed", type=int, default=1); p.add_argument("--nodes", type=int, default=3); p.add_argument("--heap", default="1g")
    p.add_argument("--faults", default="process", help="sets from below, or NAME[:ARGUMENT][@assembler|leader|any]"); p.add_argument("--seconds", type=int, default=15, help="how long a fault lasts")
    p.add_argument("--duration", type=int, default=0, help="deals the faults again, shuffled, until this many seconds have passed")
    p.add_argument("--beside", default="", help="more clients: schema, tools, rare, races, features, and with those, kept"); p.add_argument("--opts", default="-Dcutline.cores=2", help="flags for the nodes' JVMs, as --opts='-D...'")
    p.add_argument("--load", type=float, default=1, help="scales the clients' pace. At 1 a node needs about a core, and two while it is cold")
    p.add_argument("--alone", action="store_true", help="begins with one node, for the fault `grow`"); p.add_argument("--earlier", help="begins on this built checkout, for the fault `upgrade`")
    p.add_argument("--own-clocks", action="store_true", help="gives each node its own clocks, for the sets own-clocks and all-clocks")
    p.add_argument("--stories"); p.add_argument("--judge"); p.add_argument("--doctor"); args = p.parse_args()
    if args.doctor: doctor(args.doctor)
    if args.judge: record = pickle.load(open(args.judge, "rb"))
    elif args.stories and os.environ.get("PROMISE_LAB"):
        lab = Lab(promise_stories.STORIES[args.stories], args.heap, args.opts, name=f"story-{args.stories}"); clients = Clients(lab, args.seed, [])
        getattr(promise_stories, args.stories)(lab, clients.fact); pickle.dump(clients.record, open(f"{lab.dir}/record", "wb")); os._exit(0)
    elif args.stories:
        record = []
        for name in promise_stories.STORIES if args.stories == "all" else args.stories.split(","):
            say(name); failed = subprocess.run([*UNSHARE, *sys.argv, "--stories", name], env=dict(os.environ, PROMISE_LAB="1")).returncode
            record += [dict(kind="client-died")] if failed else pickle.load(open(f"{SCRATCH}/story-{name}-{PORT}/record", "rb"))
    else:
        enter(); resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2); import gc; gc.disable()
        lab = Lab(args.nodes, args.heap, args.opts, name=f"check-{args.seed}"); lab.product = args.earlier or PRODUCT; lab.seeds = 1 if args.alone else lab.seeds
        if args.own_clocks: ClockFaults.own_clocks = Clocks(lab)
        lab.found(); warm = 20 if args.alone else 12; clients = Clients(lab, args.seed, args.beside.split(","), args.load); clients.prepare()
        clients.note("fault", name="warm-up", victims=[], single=False, t0=0, t1=now() + warm, t2=now() + warm); clients.begin(); time.sleep(17)
        faults, end = ClockFaults(lab, clients, args.seed, args.seconds), now() + args.duration
        names = [name for part in args.faults.split(",") for name in SETS.get(part, part).split(",") if name]
        for at, name in enumerate(itertools.chain(names, (faults.lot.choice(names) for _ in itertools.count()))):
            if at >= len(names) and now() > end: break
            try:
                if not faults.deal(name): break
            except Exception:
                import traceback; traceback.print_exc(); clients.note("client-died", text=name); faults.calm(); lab.green(); faults.now.update(t1=now(), t2=now()); break
            time.sleep(5)
        clients.end(); say("by a join index, since each node's start:", [line.split()[-1] for n in lab.process for line in str(lab.call(n, "GET", "/metrics")[1]).splitlines() if line.startswith("cutline_joins_by_numbers")])
        lab.kill(*lab.nodes); record = clients.record; pickle.dump(record, open(f"{lab.dir}/record", "wb"))
    judge = Judge(record); print(f"{sum(map(acked, judge.writes))} acknowledged writes, {len(judge.gets)} GETs, {len(judge.answers)} answers"); broken = judge.report()
    print("BUG: broken are " + " ".join(broken) if broken else "the recorder failed" if judge.of["client-died"] else "ok"); sys.stdout.flush()
    os._exit(1 if broken else 2 if judge.of["client-died"] else 0)

if __name__ == "__main__": main()
