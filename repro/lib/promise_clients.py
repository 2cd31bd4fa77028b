"""The clients of promise_check.py. They only record what they send and get back, on one clock. promise_judge.py draws the conclusions."""
import glob, gzip, itertools, random
from lib.promise_lab import *
from lib.promise_features import FEATURE_INDICES, Features
from lib.promise_judge import BIG, KEYS, QUERIES
from lib.promise_kept import Kept
from lib.promise_races import Races

FIELDS = {"k": "long", "r": "long", "tok": "long"}
reason = lambda reply: (reply.get("error") or {}).get("reason", "") if isinstance(reply, dict) else str(reply)
numbers = lambda rows: [[int(v) if isinstance(v, str) and v.lstrip("-").isdigit() else v for v in row] for row in rows]
big_doc = lambda i: {"i": i, "k": i % KEYS, "pad": f"{i:060d}"}

class Clients:
    def __init__(self, lab, seed, beside, load=1):
        self.load = load; self.lab, self.seed, self.beside, self.record, self.threads = lab, seed, beside, [], []
        self.token, self.running, self.newest, self.unsure = itertools.count(1).__next__, True, None, []
        self.doomed, self.doomed_ids, self.held = "d0", [], threading.Lock()
        self.features = Features(self) if "features" in beside else None
        self.kept = Kept(self) if "kept" in beside else None
        self.races = Races(self) if "races" in beside else None
    def note(self, kind, **fields): fields["kind"] = kind; self.record.append(fields); return fields
    def fact(self, promise, held, text, t0=None): self.note("fact", promise=promise, held=bool(held), text=text, t0=now() if t0 is None else t0)

    def prepare(self):
        lab = self.lab
        for index, shards, fields, more in (("a", 6, FIELDS, {"max_terms_count": 8}), ("b", 4, FIELDS, {}), ("hot", 3, FIELDS, {}), ("log", 6, FIELDS, {}), ("idle", 2, FIELDS, {}),
                                            ("big", 6, {"i": "long", "k": "long", "pad": "keyword"}, {"max_terms_count": 100})):
            status, reply = lab.create(index, shards, fields, **more)
            if status != 200: print("could not create", index, reply); sys.exit(2)
        if self.features: self.features.prepare()
        if self.kept: self.kept.prepare()
        if self.races: self.races.prepare()
        lab.green(); lab.fill("idle", ((i, {"k": i}) for i in range(100))); lab.fill("big", ((i, big_doc(i)) for i in range(BIG)))
        if "rare" in self.beside: lab.create("rare", 6, FIELDS); lab.green(); lab.fill("rare", ((i, {"k": i}) for i in range(100)))
        for i in range(4):
            self.write(Http(lab, 0), "hot", f"count{i}", "index", {"n": 1, "last": []}); self.write(Http(lab, 0), "hot", f"merge{i}", "index", {})
        lab.call(0, "POST", "/_refresh"); time.sleep(1)
    def begin(self):
        threading.stack_size(1 << 19)
        everywhere = [self.owner, self.owner, self.racer, self.reader, self.http_asker, self.pg_asker, self.pulse, self.transactions]
        once = [self.watchdog, self.churn, self.waiter] + [self.streamer] * 3
        if "schema" in self.beside: everywhere.append(self.doomed_client); once.append(self.schema)
        if "rare" in self.beside: once.append(self.rare)
        if self.features: once += [self.features.writer, self.features.panels, self.features.searcher, self.features.feeder]
        if "tools" in self.beside: once += [self.backups, self.loads]
        if self.kept: once += [self.kept.namer, self.kept.reader, self.kept.redefiner]
        if self.races: everywhere += self.races.everywhere(); once += self.races.once()
        for at, (client, n) in enumerate([(c, n) for c in everywhere for n in self.lab.nodes] + [(c, None) for c in once]):
            self.threads.append(spawn(self.guard, client, n, random.Random(f"{self.seed}.{at}")))
    def guard(self, client, n, lot):
        try: client(n, lot)
        except Exception:
            import traceback; traceback.print_exc(); self.note("client-died", text=traceback.format_exc())
    def pause(self, seconds):
        end = now() + seconds
        while self.running and now() < end: time.sleep(min(.5, max(0, end - now())))
        return self.running
    def think(self, seconds): return self.pause(seconds / self.load)
    def watchdog(self, _, lot):
        while self.running:
            t0 = now(); time.sleep(.05)
            if now() - t0 > .5: self.note("recorder-late", t0=t0, t1=now())

    # Single requests
    def outcome(self, w, status, reply):
        w.update(t1=now(), status=status)
        if 200 <= status < 300: w.update(id=reply["_id"], shard=reply["_shard"], seq=reply["_seq_no"], term=reply["_primary_term"], version=reply["_version"])
        else: w["error"] = reason(reply)[:300]
        return w
    def write(self, c, index, id, op, doc=None, condition=None, suffix="", **more):
        tok = self.token(); doc = None if doc is None else {**doc, "tok": tok}
        if doc and "last" in doc: doc["last"] = doc["last"][-20:] + [tok]
        if condition: suffix = f"?if_seq_no={condition[0]}&if_primary_term={condition[1]}"
        method, path, body = {"index": ("PUT", f"_doc/{id}", doc), "create": ("POST", f"_create/{id}", doc), "update": ("POST", f"_update/{id}", {"doc": doc}),
                              "delete": ("DELETE", f"_doc/{id}", None), "auto": ("POST", "_doc", doc)}[op]
        w = self.note("write", index=index, id=id, op=op, tok=tok, doc=doc, condition=condition, node=c.n, t0=now(), t1=None, status=0, **more)
        return self.outcome(w, *c.call(method, f"/{index}/{path}{suffix}", body))
    def bulk(self, c, items):
        writes, lines = [], []
        for item in items:
            tok = self.token(); doc = None if item["doc"] is None else {**item["doc"], "tok": tok}; action = {"_index": item["index"], "_id": item["id"]}
            if item.get("condition"): action.update(if_seq_no=item["condition"][0], if_primary_term=item["condition"][1])
            lines += [{item["op"]: action}] + ([] if doc is None else [{"doc": doc} if item["op"] == "update" else doc])
            writes.append(self.note("write", **{**item, "doc": doc}, tok=tok, node=c.n, t0=now(), t1=None, status=0))
        status, reply = c.call("POST", "/_bulk", "".join(json.dumps(line) + "\n" for line in lines))
        for at, w in enumerate(writes):
            item = reply["items"][at][w["op"]] if status == 200 else reply; self.outcome(w, item["status"] if status == 200 else status, item)
        return writes
    def get(self, c, index, id, **more):
        t0 = now(); status, r = c.call("GET", f"/{index}/_doc/{id}"); answered = status in (200, 404) and isinstance(r, dict) and "found" in r
        found = dict(shard=r.get("_shard"), seq=r.get("_seq_no"), term=r.get("_primary_term"), version=r.get("_version"), doc=r.get("_source")) if answered else dict(error=reason(r)[:300])
        return self.note("get", index=index, id=id, node=c.n, t0=t0, t1=now(), status=status, answered=answered, **found, **more)
    def answer(self, q, rows, cut):
        q.update(rows=rows, cut=cut["seq_no"], cut_id=cut["id"], age=cut["age_ms"]); self.newest = cut
    def ask_http(self, c, name, arg=0, fresh="refresh", floor=None, cache=False, **more):
        t0 = now(); status, r = c.call("POST", "/_sql", {"query": QUERIES[name][0].format(arg), "freshness": fresh, "cache": cache, "explain_cut": True, **({"min_cut": floor["id"]} if floor else {})})
        q = dict(name=name, arg=arg, node=c.n, connection=c.id, fresh=fresh, floor=floor, cache=cache, t0=t0, t1=now(), status=status, **more)
        if status == 200: self.answer(q, numbers(r["rows"]), r["cut"]); q["reuse"] = r["stats"].get("reuse")
        else: q["error"] = f"{status} {reason(r)[:400]}"
        return self.note("query", **q)
    def ask_pg(self, c, n, name, arg=0, copy=False, **more):
        q = dict(name=name, arg=arg, node=n, connection=c.id, copy=copy, t0=now(), **more); text = QUERIES[name][0].format(arg)
        try: rows = c.query(f"COPY ({text}) TO STDOUT" if copy else text); q["t1"] = now(); self.answer(q, numbers(rows), c.last_cut())
        except (PgError, OSError) as e: q.update(t1=now(), error=repr(e)[:400]); raise
        finally: self.note("query", **q)

    # Writers
    def owner(self, n, lot):
        """The only writer of its documents, so it knows what each write must do. It leaves a document for good once it is unsure of it."""
        c, me, fresh = Http(self.lab, n), self.token(), itertools.count()
        def new(index): return dict(index=index, id=f"{me}.{next(fresh)}", doc=None, at=None)
        slots = [new("a") for _ in range(200 // self.lab.count)] + [new("b") for _ in range(75 // self.lab.count)]
        def plan(slot):
            doc, there, draw = {"k": lot.randrange(KEYS), "r": lot.randrange(5)}, slot["doc"] is not None, lot.random()
            op, condition, expect = "index", None, 200
            if draw < .04: doc, expect = {"k": lot.choice(["x", [1]])}, 400
            elif draw < .15: op, expect = "create", 409 if there else 200
            elif there and draw < .35: op, doc = "update", {key: doc[key] for key in lot.sample(["k", "r"], 1)}
            elif there and draw < .5: op, doc = "delete", None
            if there and expect == 200 and lot.random() < .3:
                stale = slot["at"][0] > 0 and lot.random() < .3; condition, expect = (slot["at"][0] - stale, slot["at"][1]), 409 if stale else 200
            return dict(index=slot["index"], id=slot["id"], op=op, doc=doc, condition=condition, expect=expect)
        while self.think(lot.uniform(.03, .12)):
            chosen = lot.sample(slots, lot.choice([1, 1, 1, 12])); items = [plan(slot) for slot in chosen]
            for slot, w in zip(chosen, self.bulk(c, items) if len(items) > 1 else [self.write(c, **items[0])]):
                w["after"] = {**slot["doc"], **w["doc"]} if w["op"] == "update" else w["doc"]
                if "seq" in w: slot.update(doc=w["after"], at=(w["seq"], w["term"]))
                elif w["status"] == 0 or w["status"] >= 500: self.unsure.append((slot["index"], slot["id"])); slot.update(new(slot["index"]))
            if w["status"] <= 0 or w["status"] >= 500: self.pause(.5)
    def racer(self, n, lot):
        """Races the other nodes' racers: increments by if_seq_no, updates of its own field in shared documents, and creates of one id."""
        c = Http(self.lab, n)
        while self.think(lot.uniform(0, .06)):
            draw, i = lot.random(), lot.randrange(2)
            if draw < .4:
                g = self.get(c, "hot", f"count{i}")
                w = self.write(c, "hot", f"count{i}", lot.choice(["index", "update"]), {"n": g["doc"]["n"] + 1, "last": g["doc"]["last"]}, (g["seq"], g["term"]), read_version=g["version"]) if g["status"] == 200 else g
            elif draw < .8: w = self.write(c, "hot", f"merge{i}", "update", {f"f{n}": self.token()})
            elif draw < .9: w = self.write(c, "hot", f"once{int(now() * 2)}", "create", {})
            else: w = self.write(c, "log", None, "auto", {})
            if w["status"] <= 0 or w["status"] >= 500: self.pause(.3)
    def pulse(self, n, lot):
        """An open loop, which no stalled request holds up: a bulk that is all but sure to touch each shard of `log`, and a join."""
        def save():
            c = Http(self.lab, n); writes = self.bulk(c, [dict(index="log", id=f"p{self.token()}", op="index", doc={}) for _ in range(12)]); c.close()
            self.note("pulse", node=n, t0=writes[0]["t0"], t1=writes[0]["t1"], shards=sorted({w["shard"] for w in writes if "seq" in w}),
                      errors=sorted({f"{w['status']} {w['error']}" for w in writes if "seq" not in w})[:2])
        def ask(): c = Http(self.lab, n); self.ask_http(c, *lot.choice([("spend", 2), ("all", 0), ("idle", 0)]), pulse=True); c.close()
        under_way = []
        while self.pause(min(.5, .25 / self.load)): under_way = [t for t in under_way if t.is_alive()] + [spawn(save), spawn(ask)]
        for t in under_way: t.join()
    def churn(self, _, lot):
        """Rewrites the rows of `big` as they are, so that long answers meet flushes and merges."""
        def one(n, at): self.lab.call(n, "POST", "/big/_bulk", "".join(f'{{"index":{{"_id":"{i}"}}}}\n{json.dumps(big_doc(i))}\n' for i in range(at, at + 100)), 5)
        while self.think(.1): spawn(one, lot.choice(self.lab.nodes), lot.randrange(BIG - 100))
    def rare(self, _, lot):
        """An index that gets a bulk only now and then, and is read all the time."""
        def save(n):
            t0 = now(); status, r = self.lab.call(n, "POST", "/rare/_bulk", "".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":{i}}}\n' for i in range(100)))
            self.note("rare", node=n, t0=t0, t1=now(), saved=status == 200 and not r["errors"])
        def ask(n, fresh): c = Http(self.lab, n); self.ask_http(c, "rare", fresh=fresh); c.close()
        while self.pause(.3):
            spawn(ask, lot.choice(self.lab.nodes), lot.choice(["refresh", "refresh", "latest"]))
            if lot.random() < .025: spawn(save, lot.choice(self.lab.nodes))
    def waiter(self, _, lot):
        while self.pause(.3):
            c, other = (Http(self.lab, lot.choice(self.lab.nodes)) for _ in range(2))
            w = self.write(c, "log", f"w{self.token()}", "index", {}, suffix="?refresh=wait_for", waited=True)
            if "seq" in w: self.ask_http(other, "all", after=w["tok"])
            c.close(); other.close()

    # Readers
    def reader(self, n, lot):
        c = Http(self.lab, n)
        while self.think(lot.uniform(.01, .08)):
            if lot.random() < .15:
                t0 = now(); status, r = c.call("GET", "/log/_count")
                self.note("count", node=n, t0=t0, t1=now(), status=status, count=r["count"] if status == 200 else None, error=reason(r)[:300]); continue
            recent = [w for w in self.record[-lot.choice([30, 300, 20000]):][:100] if w["kind"] == "write" and w["index"] in ("a", "b", "hot")]
            if recent:
                w = lot.choice(recent)
                if self.get(c, w["index"], w["id"])["status"] <= 0: self.pause(.3)
    def draw(self, lot):
        fresh = lot.choice(["refresh"] * 8 + ["latest", "floor"]); name = lot.choice([q for q in QUERIES if q not in ("stream", "rare")])
        return dict(name=name, arg=lot.randrange(3), fresh="latest" if fresh == "latest" else "refresh", floor=self.newest if fresh == "floor" else None, cache=lot.random() < .5)
    def http_asker(self, n, lot):
        c = Http(self.lab, n)
        while self.think(lot.uniform(.02, .2)):
            if "error" in self.ask_http(c, **self.draw(lot)): self.pause(.3)
    def session(self, n, work):
        while self.running:
            try: c = Pg(self.lab, n)
            except (OSError, PgError): self.pause(.5); continue
            try:
                while self.running:
                    try: work(c)
                    except PgError: c.query("ROLLBACK"); self.pause(.3)
            except (OSError, PgError): self.pause(.3)
            c.close()
    def pg_asker(self, n, lot):
        def work(c):
            q = self.draw(lot); self.think(lot.uniform(.02, .2))
            c.query(f"SET cutline.freshness = {q['fresh']}; SET cutline.cache = {'on' if q['cache'] else 'off'}; SET cutline.dynamic_filter_mode = {lot.choice(['auto', 'exact', 'filter'])}"
                    + (f"; SET cutline.min_cut = '{q['floor']['id']}'" if q["floor"] else "; RESET cutline.min_cut"))
            self.ask_pg(c, n, copy=lot.random() < .2, **q)
        self.session(n, work)
    def transactions(self, n, lot):
        def work(c):
            c.query("BEGIN ISOLATION LEVEL REPEATABLE READ"); began = now(); end = began + lot.choice([3, 20, 60, 120]); txn = self.token()
            while now() < end and self.pause(lot.uniform(.3, 2)): self.ask_pg(c, n, lot.choice(["rows_a", "only_b", "spend"]), lot.randrange(3), txn=txn, began=began)
            c.query("COMMIT")
        self.session(n, work)
    def streamer(self, _, lot):
        """Reads a long join slowly, so that faults meet it halfway: over HTTP, by a cursor, or by COPY."""
        while self.pause(.5):
            n, how, seconds = lot.choice(self.lab.nodes), lot.choice(["http", "cursor", "copy"]), lot.choice([5, 15, 40]); text = QUERIES["stream"][0]
            q = dict(name="stream", arg=0, node=n, how=how, copy=how == "copy", t0=now()); c = None
            try:
                if how == "http":
                    c = Http(self.lab, n); status, r = c.open("POST", "/_sql", {"query": text, "explain_cut": True, "cache": False}); body = b""
                    if status <= 0: raise OSError(r)
                    for _ in range(10): body += r.read(200_000); self.pause(seconds / 10)
                    q["begun"] = status == 200; reply = json.loads(body + r.read())
                    if status != 200: raise PgError(f"{status} {reason(reply)}")
                    rows, cut = reply["rows"], reply.get("cut")
                else:
                    c = Pg(self.lab, n); c.query("SET cutline.cache = off; BEGIN")
                    if how == "copy": c.send((b"Q", f"COPY ({text}) TO STDOUT\0".encode())); self.pause(seconds); rows = c.read()
                    else:
                        c.declare(text); rows = c.fetch(3000)
                        while c.suspended: q["begun"] = True; self.pause(seconds / 12); rows += c.fetch(3000)
                    cut = c.last_cut()
                q["t1"] = now()
                if cut: q.update(rows=[[len(rows), sum(int(r[0]) for r in rows), sum(int(r[0]) * int(r[1]) for r in rows)]], cut=cut["seq_no"], cut_id=cut["id"], age=cut["age_ms"])
                else: self.fact("Q6", False, f"an answer of n{n} was valid JSON without a cut: {list(reply)}"); continue
            except (OSError, PgError, ValueError, http.client.HTTPException) as e: q.update(t1=now(), error=repr(e)[:60 if isinstance(e, http.client.IncompleteRead) else 400])
            finally:
                if c: c.close()
            self.note("query", **q)

    # An index that is made, extended and deleted over and over
    def doomed_client(self, n, lot):
        c = Http(self.lab, n)
        while self.pause(.25):
            index, draw = self.doomed, lot.random()
            if draw < .4: tok = self.token(); self.doomed_ids.append(f"x{tok}"); self.write(c, index, f"x{tok}", "index", {"late": 7}, doomed=True)
            elif draw < .7 and self.doomed_ids: self.get(c, index, lot.choice(self.doomed_ids[-60:]), doomed=True)
            else: self.doomed_rows(c, index)
    def doomed_rows(self, c, index, fresh="refresh"):
        t0 = now(); status, r = c.call("POST", "/_sql", {"query": f"SELECT tok FROM {index}", "freshness": fresh})
        if status == 200: self.note("doomed-rows", index=index, node=c.n, t0=t0, t1=now(), latest=fresh == "latest", toks=[row[0] for row in r["rows"]])
    def refuses_misfits(self, n):
        status, health = self.lab.call(n, "GET", "/_cluster/health", timeout=5); return status == 200 and health["wire_level"] >= 9
    def schema_round(self, nodes, lot, stay):
        """Deletes the index, makes it again and adds a field. After an unknown outcome it goes on under a new name."""
        lab, index, node = self.lab, self.doomed, lambda: lot.choice(nodes)
        def step(op, method, path, body=None):
            n, t0 = node(), now(); status, reply = lab.call(n, method, path, body)
            self.note("schema", index=index, op=op, node=n, t0=t0, t1=now(), status=status, error=reason(reply)[:300]); return status
        c = Http(lab, node()); self.doomed_rows(c, index, "latest"); c.close()
        status = step("delete", "DELETE", f"/{index}")
        if status == -1: return
        if status not in (200, 404) or step("create", "PUT", f"/{index}", {"settings": {"number_of_shards": 5}, "mappings": {"properties": {"tok": {"type": "long"}}}}) != 200:
            self.doomed = f"d{self.token()}"; self.note("abandoned", index=index); return
        n, t0 = node(), now(); status, reply = lab.call(n, "PUT", f"/{index}/_doc/first", {"tok": 0, "late": "unfit"})
        first, has_misfit = reply, status == 201 and self.refuses_misfits(n)
        if 200 <= status < 500 and status != 429: self.fact("M1", status == 201, f"a write to n{n} just after {index} was created: {status} {reason(reply)}", t0)
        self.pause(stay / 2)
        if step("map", "PUT", f"/{index}/_mapping", {"properties": {"late": {"type": "long"}}}) == 200:
            n, t0 = node(), now(); status, reply = lab.call(n, "PUT", f"/{index}/_doc/wrong", {"tok": 0, "late": "unfit"})
            if 200 <= status < 500 and status != 429: self.fact("M1", status == 400, f"a wrong type sent to n{n} just after the field was mapped in {index}: {status}", t0)
            query = f"SELECT count(*) FILTER (WHERE tok > 0 AND late IS DISTINCT FROM 7), count(late) FILTER (WHERE tok = 0) FROM {index}"
            n, t0 = node(), now(); status, r = lab.sql(n, query, freshness="latest" if has_misfit and lot.random() < .5 else "refresh", explain_cut=True)
            if has_misfit and status == 200: self.fact("M2", r["cut"]["seq_no"][index][first["_shard"]] < first["_seq_no"], f"n{n} read a value that does not fit as NULL: {r}", t0)
            if status == 400 and "document [first]" in str(r): status, r = lab.sql(n, query, settings={"cutline.ignore_malformed": True})
            if status == 200: self.fact("M2", r["rows"] == [[0, 0]], f"n{n}: wrong values in a field mapped late: {r['rows']}", t0)
            elif 400 <= status < 500 and status != 429: self.fact("M1", False, f"n{n} just after the field was mapped in {index}: {status} {reason(r)}", t0)
        self.pause(stay / 2)
    def schema(self, _, lot):
        while self.pause(.5):
            with self.held: self.schema_round(list(self.lab.nodes), lot, 8)

    # The tools
    def backups(self, _, lot):
        lab, folder = self.lab, f"{self.lab.mem}/backup"
        while self.pause(lot.uniform(2, 8)):
            n, t0 = lot.choice(lab.nodes), now(); sh(f"rm -rf {folder}*")
            done = lab.tool("backup", folder, "a", "b", "big", "--http", lab.http(n), "--sql", f"{lab.ip(n)}:{PORT}"); b = dict(node=n, t0=t0, t1=now(), named=os.path.exists(folder))
            if done.returncode: self.note("backup", error=done.stderr[-300:], **b); continue
            def docs(index):
                lines = [json.loads(line) for f in glob.glob(f"{folder}/{index}.*.ndjson.gz") for line in gzip.open(f)]
                return [[action["create"]["_id"], doc] for action, doc in zip(lines[::2], lines[1::2])]
            ids = sorted(line for f in glob.glob(f"{folder}/big.*.ndjson.gz") for line in gzip.open(f).read().splitlines()[::2])
            self.note("backup", cut=json.load(open(f"{folder}/manifest.json"))["cut"]["seq_no"], a=docs("a"), b=docs("b"), big=[len(ids), len(set(ids))], **b)
    def loads(self, _, lot):
        """Loads a file through all nodes, backs it up, deletes the index and restores it."""
        lab, rows = self.lab, 30000; path, folder = f"{lab.mem}/rows.ndjson", f"{lab.mem}/loaded"
        open(path, "w").write("".join(f'{{"i": {i}}}\n' for i in range(rows)))
        def run(kind, index, n, *args):
            t0 = now(); done = lab.tool(*args); t1, found = now(), None
            while not done.returncode and found is None and now() < t1 + 200:
                status, r = lab.sql(lot.choice(lab.nodes), f"SELECT count(*), count(DISTINCT i) FROM {index}", freshness="latest")
                found = r["rows"][0] if status == 200 else time.sleep(1)
            self.note(kind, node=n, t0=t0, t1=t1, found=found, rows=rows, **({"error": (done.stderr or done.stdout)[-300:]} if done.returncode else {})); return not done.returncode
        while self.pause(lot.uniform(2, 8)):
            index, n = f"l{self.token()}", lot.choice(lab.nodes); sh(f"rm -rf {folder}*"); one = ("--http", lab.http(n), "--sql", f"{lab.ip(n)}:{PORT}")
            if run("load", index, None, "load", index, path, "--shards", 3, "--http", ",".join(map(lab.http, lot.sample(lab.nodes, lab.count)))) \
                    and not lab.tool("backup", folder, index, *one).returncode and lab.call(n, "DELETE", f"/{index}")[0] == 200:
                run("restore", index, n, "restore", folder, *one)
            if lab.call(n, "DELETE", f"/{index}")[0] not in (200, 404): self.note("abandoned", index=index)

    # Afterwards
    def settle(self):
        """Looks at each document whose last write had no known outcome, while any tombstone is still there."""
        c = Http(self.lab, 0)
        for index, id in list(self.unsure[getattr(self, "settled", 0):]): self.get(c, index, id)
        self.settled = len(self.unsure); c.close()
    def end(self):
        self.running = False
        for t in self.threads: t.join(240)
        self.settled = 0; self.settle()
        if self.races: self.races.conclude()
        for n in self.lab.process:
            for index in ("a", "b", "hot", "log", *(FEATURE_INDICES if self.features else ())): self.last_read(n, index)
    def last_read(self, n, index):
        t0 = now(); status, r = self.lab.sql(n, f"SELECT _id, _shard, _seq_no, _source FROM {index}", freshness="latest", cache=False)
        if status == 200: self.note("final", index=index, node=n, t0=t0, t1=now(), rows=[[*row[:3], json.loads(row[3])] for row in r["rows"]])
        else: self.fact("O3", False, f"the last read of {index} on n{n} failed: {status} {reason(r)}")
