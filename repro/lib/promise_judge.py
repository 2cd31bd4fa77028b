"""Holds a record of promise_clients.py against each promise of promises.md. It knows nothing of how the nodes work."""
import bisect, collections, itertools, math, pathlib, re
from lib.promise_features import FEATURE_INDICES
from lib.promise_kept import KEPT_QUERIES

KEYS, BIG = 150, 60000
IDS = re.findall(r"^\| ([A-Z]\d+) \|", pathlib.Path(__file__).parent.with_name("promises.md").read_text(), re.M)
total = lambda values: sum(values) if values else None

def pairs(s, keep=lambda b: True):
    by_key = collections.defaultdict(list)
    for _, b in s["b"].values():
        if keep(b): by_key[b["k"]].append(b)
    return [(a, b) for _, a in s["a"].values() for b in by_key.get(a["k"], ())]

def spend(s, least):
    groups = collections.defaultdict(list)
    for a, b in pairs(s, lambda b: b["r"] >= least): groups[b["r"]].append((a["tok"], b["tok"]))
    return [[r, len(g), sum(a for a, _ in g), sum(b for _, b in g)] for r, g in groups.items()]

def unmatched(s, least):
    keys = {b["k"] for _, b in s["b"].values() if b["r"] >= least}; toks = [a["tok"] for _, a in s["a"].values() if a["k"] not in keys]
    return [[len(toks), total(toks)]]

def stream(s, _):
    each = BIG // KEYS; sums = [(each * b["k"] + KEYS * each * (each - 1) // 2, b["tok"]) for _, b in s["b"].values() if b["r"] < 4]
    return [[each * len(sums), sum(i for i, _ in sums), sum(i * tok for i, tok in sums)]]

# The text of each query, and its answer given each index's documents at the cut, as id: (sequence number, source).
QUERIES = {
    "spend": ("SELECT b.r, count(*), sum(a.tok), sum(b.tok) FROM a JOIN b ON a.k = b.k WHERE b.r >= {} GROUP BY 1", spend),
    "pairs": ("SELECT a.tok, b.tok FROM a JOIN b ON a.k = b.k WHERE b.r = {}", lambda s, r: [[a["tok"], b["tok"]] for a, b in pairs(s, lambda b: b["r"] == r)]),
    "top": ("SELECT a.tok, b.tok FROM a JOIN b ON a.k = b.k WHERE b.r >= {} ORDER BY 1 DESC, 2 DESC LIMIT 15",
            lambda s, r: sorted(([a["tok"], b["tok"]] for a, b in pairs(s, lambda b: b["r"] >= r)), reverse=True)[:15]),
    "anti": ("SELECT count(*), sum(tok) FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.r >= {})", unmatched),
    "rows_a": ("SELECT _seq_no, tok, k FROM a WHERE r = {}", lambda s, r: [[seq, a["tok"], a["k"]] for seq, a in s["a"].values() if a["r"] == r]),
    "only_b": ("SELECT count(*), sum(tok) FROM b", lambda s, _: [[len(s["b"]), total([b["tok"] for _, b in s["b"].values()])]]),
    "idle": ("SELECT count(*), sum(k) FROM idle", lambda s, _: [[100, 4950]]),
    "rare": ("SELECT count(*), sum(k) FROM rare", lambda s, _: [[100, 4950]]),
    "all": ("SELECT 1, count(*) FROM a UNION ALL SELECT 2, count(*) FROM b UNION ALL SELECT 3, count(*) FROM log UNION ALL SELECT 4, count(*) FROM hot WHERE k = 1",
            lambda s, _: [[1, len(s["a"])], [2, len(s["b"])], [3, len(s["log"])], [4, 0]]),
    "stream": ("SELECT big.i, b.tok, big.pad FROM big JOIN b ON big.k = b.k WHERE b.r < 4", stream),
}
acked = lambda w: 200 <= w["status"] < 300
refused = lambda w: 400 <= w["status"] < 500 or w["status"] == -1
unknown = lambda w: not acked(w) and not refused(w)
covers = lambda x, y: all(p >= q for index in x.keys() & y.keys() for p, q in zip(x[index], y[index]))
def percentile(values, p): return sorted(values)[min(len(values) - 1, int(len(values) * p))]

class Rising:
    """The greatest value among the points whose key is at most x."""
    def __init__(self, points):
        points = sorted(points, key=lambda p: p[0]); self.keys = [k for k, _ in points]; self.best = list(itertools.accumulate((v for _, v in points), max))
    def upto(self, x, nothing=None):
        at = bisect.bisect_right(self.keys, x); return self.best[at - 1] if at else nothing

class Judge:
    def __init__(self, record):
        self.of = collections.defaultdict(list)
        for r in record: self.of[r["kind"]].append(r)
        self.checked, self.broken, self.notes = collections.Counter(), collections.defaultdict(list), []
        self.faults = self.of["fault"]; self.writes = [w for w in self.of["write"] if not w.get("doomed") and w["t1"] is not None]
        self.by_token = {w["tok"]: w for w in self.writes}; self.gets = [g for g in self.of["get"] if g["answered"] and not g.get("doomed")]
        self.answers = [q for q in self.of["query"] if "cut" in q]
        for step in (self.sightings, self.documents, self.races, self.numbers, self.exactness, self.cuts, self.order, self.counts, self.availability, self.silence, self.deletions, self.tools): step()
        for f in self.of["fact"]: self.hold(f["promise"], f["held"], f["t0"], lambda: f["text"])

    def hold(self, promises, held, t, evidence):
        for promise in promises.split():
            self.checked[promise] += 1
            if not held: self.broken[promise].append((t, self.phase(t), evidence()))
        return held
    def during(self, t0, t1): return [f for f in self.faults if f["t0"] <= t1 and t0 <= f["t2"]]
    def phase(self, t):
        return next((f"{f['name']} of {f['victims']} at {f['t0']:.0f}s" for f in self.during(t, t)), "healthy")
    def excused(self, r, nodes=None):
        """Whether a request may fail: it met a fault of its own node, or one that promise 6 does not cover."""
        return any(not f["single"] or set(nodes or [r["node"]]) & set(f["victims"]) for f in self.during(r.get("began", r["t0"]), r["t1"]))

    def sightings(self):
        """Learns which writes of unknown outcome were applied, and when each write was first revealed."""
        for w in self.writes: w["revealed"] = w["t1"] if acked(w) else math.inf
        seen = [(g["index"], g["id"], g["shard"], g["seq"], g["doc"], g["t1"]) for g in self.gets if g["doc"]]
        seen += [(f["index"], *row, f["t1"]) for f in self.of["final"] for row in f["rows"]]
        for index, id, shard, seq, doc, t in seen:
            for tok in doc.get("last", []): self.hold("W2 W4", not refused(self.by_token[tok]), t, lambda: f"refused, yet in a later version: {self.by_token[tok]}")
            w = self.by_token.get(doc["tok"])
            if not self.hold("P1", w and w["index"] == index and w["id"] in (id, None), t, lambda: f"{index}/{id} holds {doc}, which nobody wrote to it"): continue
            self.hold("W2", not refused(w), t, lambda: f"refused, yet seen as {seq} of {index}[{shard}]: {w}")
            self.hold("W3", (w.setdefault("shard", shard), w.setdefault("seq", seq)) == (shard, seq) and (w["id"] or id) == id, t, lambda: f"seen again as {id}, {seq} of {index}[{shard}]: {w}")
            w["id"] = id; w["revealed"] = min(w["revealed"], t)
        self.history = collections.defaultdict(list)
        for w in self.writes: self.history[w["index"], w["id"]].append(w)
        for g in self.gets:
            if g["doc"] is None and g["seq"] is not None:
                writes = self.history[g["index"], g["id"]]; w = next((w for w in writes if w.get("seq") == g["seq"]), None) or next((w for w in writes if unknown(w) and "seq" not in w), None)
                if self.hold("W2", w and w["op"] == "delete", g["t1"], lambda: f"a tombstone that no accepted delete explains: {g}"):
                    w.update(shard=g["shard"], seq=g["seq"], revealed=min(w["revealed"], g["t1"]))
        self.applied = collections.defaultdict(list)
        for w in self.writes:
            if "seq" in w: self.applied[w["index"], w["shard"]].append(w)
        for writes in self.applied.values(): writes.sort(key=lambda w: w["seq"])

    def documents(self):
        newest = {key: Rising((w["revealed"], w["seq"]) for w in writes if "seq" in w) for key, writes in self.history.items() if key[0] != "log"}
        for g in self.gets:
            key = g["index"], g["id"]; floor = newest[key].upto(g["t0"], -1)
            if g["seq"] is None and floor >= 0:
                deletes = [w for w in self.history[key] if w["op"] == "delete" and not refused(w) and w.get("seq", math.inf) >= floor and w["t0"] < g["t1"]]
                if self.hold("W7", deletes, g["t0"], lambda: f"not found, though {floor} had been revealed: {g}"):
                    self.hold("W8", g["t1"] - deletes[0]["t0"] > 595, g["t0"], lambda: f"no numbers, {g['t1'] - deletes[0]['t0']:.0f} s after the delete: {g}")
                continue
            self.hold("W7", (-1 if g["seq"] is None else g["seq"]) >= floor, g["t0"], lambda: f"older than {floor}, which had been revealed: {g}")
            if g["doc"] is None and g["seq"] is not None: self.hold("W8", g["term"] is not None, g["t0"], lambda: str(g))
            w = g["doc"] and self.by_token.get(g["doc"]["tok"])
            if w and "after" in w: self.hold("W5" if w["op"] == "update" else "W11", w["after"] == g["doc"], g["t0"], lambda: f"{g['doc']} in place of {w['after']}")
            if w and acked(w): self.hold("W6", (w["term"], w["version"]) == (g["term"], g["version"]), g["t0"], lambda: f"other numbers than were acknowledged: {g} {w}")
        for key, writes in self.history.items():
            before = None
            for w in (w for w in writes if "expect" in w and not unknown(w) and w["status"] not in (-1, 429)):
                self.hold("W11" if w["expect"] == 400 else "W4" if w["condition"] or w["op"] == "create" else "W1", (200 if acked(w) else w["status"]) == w["expect"], w["t0"], lambda: f"{w}, after {before}")
                if not acked(w): continue
                if before and (before["op"] != "delete" or w["t1"] - before["t0"] < 595):
                    self.hold("W3" if before["op"] != "delete" else "W3 W8", w["version"] == before["version"] + 1, w["t0"], lambda: f"version {before['version']}, and then {w}")
                before = w
        for f in self.of["final"]:
            rows = {row[0]: row for row in f["rows"]}; self.hold("P1", len(rows) == len(f["rows"]), f["t0"], lambda: f"an id twice in {f['index']}")
            for (index, id), writes in self.history.items():
                last = max((w for w in writes if "seq" in w), key=lambda w: w["seq"], default=None) if index == f["index"] else None
                if not last: continue
                doubt = any(unknown(w) and "seq" not in w and w["op"] == "delete" for w in writes)
                held = id not in rows if last["op"] == "delete" else rows[id][2:3] == [last["seq"]] and rows[id][3]["tok"] == last["tok"] if id in rows else doubt
                self.hold("P5 W1" if acked(last) else "P2", held, last["t0"], lambda: f"n{f['node']} ends with {rows.get(id)} for {last}")

    def races(self):
        for (index, id), writes in self.history.items():
            if index != "hot": continue
            saved, doubtful = sorted((w for w in writes if acked(w)), key=lambda w: w["seq"]), [w for w in writes if unknown(w)]
            if id.startswith("once"):
                self.hold("W4", sum("seq" in w for w in writes) <= 1, writes[0]["t0"], lambda: f"{id} was created twice: {[w for w in writes if 'seq' in w]}")
                for w in writes:
                    if w["status"] == 409: self.hold("W4", any(o is not w and "seq" in o and o["t0"] < w["t1"] for o in writes), w["t0"], lambda: f"a conflict with nobody: {w}")
                continue
            gaps = 0
            for x, y in zip(saved, saved[1:]):
                gaps += y["version"] - x["version"] - 1
                if not self.hold("W3", y["version"] > x["version"] and gaps <= sum(w["t0"] < y["t1"] for w in doubtful), y["t0"], lambda: f"versions that no write explains: {x} and then {y}"): gaps = 0
            reads = [g for g in self.gets if g["id"] == id and g["doc"]]
            if id.startswith("count"):
                for g in reads: self.hold("W4", g["doc"]["n"] == g["version"], g["t0"], lambda: f"an increment was lost or doubled: {g}")
                in_chain = {tok for g in reads for tok in g["doc"]["last"]}; winners = collections.defaultdict(list)
                for w in writes:
                    if w["condition"] and ("seq" in w or w["tok"] in in_chain): winners[w["condition"][0]].append(w)
                for won in winners.values(): self.hold("W4", len(won) == 1 and won[0].get("version", won[0]["read_version"] + 1) == won[0]["read_version"] + 1, won[0]["t0"], lambda: f"from one version: {won}")
                for w in writes:
                    if w["status"] == 409: self.hold("W4", any(o["t0"] < w["t1"] for o in winners[w["condition"][0]] + [o for o in doubtful if o["condition"][0] == w["condition"][0]]), w["t0"], lambda: f"a met condition was refused: {w}")
                continue
            for field in {name for w in writes for name in w["doc"] if name != "tok"}:
                newest = Rising((w["seq"], (w["seq"], w["doc"][field])) for w in writes if "seq" in w and field in w["doc"]); maybe = {w["doc"].get(field) for w in doubtful if "seq" not in w} - {None}
                for g in reads:
                    value = newest.upto(g["seq"], (0, None))[1]; self.hold("W5", g["doc"].get(field) == value or g["doc"].get(field) in maybe, g["t0"], lambda: f"{field} should be {value}: {g}")

    def numbers(self):
        for (index, shard), writes in self.applied.items():
            revealed = Rising((w["revealed"], w["seq"]) for w in writes)
            for x, y in zip(writes, writes[1:]): self.hold("W6", x["seq"] < y["seq"], y["t0"], lambda: f"one number twice: {x} {y}")
            for w in writes: self.hold("W6", w["seq"] > revealed.upto(w["t0"], -1), w["t0"], lambda: f"{revealed.upto(w['t0'])} had been revealed before {w}")
            sent = Rising((w["seq"], w["t0"]) for w in writes)
            for w in writes:
                if w["status"] >= 500: self.hold("P5", sent.upto(w["seq"]) <= w["t1"], w["t0"], lambda: f"it had failed, and yet came after a write that was sent at {sent.upto(w['seq']):.3f}: {w}")

    def exactness(self):
        state, at = {index: {} for index in ("a", "b", "log", *FEATURE_INDICES)}, collections.Counter(); undo = collections.defaultdict(list)
        def move(cut):
            for index in state.keys() & cut.keys():
                for shard, seq in enumerate(cut[index]):
                    key = index, shard; writes = self.applied.get(key, [])
                    def put(id, value): state[index].pop(id, None) if value is None else state[index].update({id: value})
                    while at[key] < len(writes) and writes[at[key]]["seq"] <= seq:
                        w = writes[at[key]]; undo[key].append(state[index].get(w["id"])); at[key] += 1; doc = w.get("after", w["doc"])
                        put(w["id"], None if doc is None else (w["seq"], doc))
                    while at[key] and writes[at[key] - 1]["seq"] > seq: at[key] -= 1; put(writes[at[key]]["id"], undo[key].pop())
        if self.answers and not any(f["index"] == "a" for f in self.of["final"]): self.notes.append("there was no last read, so answers were not replayed"); return
        for q in sorted(self.answers + [b for b in self.of["backup"] if "cut" in b], key=lambda q: q.get("began", q["t0"])):
            move(q["cut"])
            if q["kind"] == "backup":
                for index in "ab": self.hold("O11", sorted(q[index], key=lambda d: d[0]) == [[id, doc] for id, (_, doc) in sorted(state[index].items())], q["t0"], lambda: f"the backup of {index} is not that index at {q['cut']}")
                self.hold("O11", q["big"] == [BIG, BIG], q["t0"], lambda: f"rows and ids in the backup of big: {q['big']}"); continue
            try: right = (QUERIES | KEPT_QUERIES)[q["name"]][1](state, q["arg"])
            except (KeyError, TypeError): right = None
            same = right is not None and (q["rows"] == right if q["name"] in ("top", "latest") else sorted(q["rows"]) == sorted(right))
            joins = q["name"] in ("spend", "pairs", "top", "anti", "stream"); met = any(q["t0"] < f["t0"] < q["t1"] for f in self.faults)
            ids = "P1" + " B1 B3 Q8" * joins + " B4" * (joins and met) + " Q11" * bool(q.get("copy")) + " Q13" * (q.get("how") == "cursor") + " Q6" * (q["name"] == "stream") + " " + q.get("also", "") + " Q7" * bool(q.get("cache"))
            self.hold(ids, same, q["t0"], lambda: f"{q['name']}({q['arg']}) on n{q['node']} at {q['cut']}: extra {[r for r in q['rows'] if r not in (right or [])][:3]}, missing {[r for r in right or [] if r not in q['rows']][:3]}")
            if q.get("cache") is False and "reuse" in q: self.hold("Q7", q["reuse"] == "none", q["t0"], lambda: f"reuse={q['reuse']} with the cache off")

    def cuts(self):
        for q in self.answers:                                   # a query reveals the last write that it holds of each shard
            for index, vector in q["cut"].items():
                for shard, seq in enumerate(vector):
                    writes = self.applied.get((index, shard), []); at = bisect.bisect_right(writes, seq, key=lambda w: w["seq"])
                    if at: writes[at - 1]["revealed"] = min(writes[at - 1]["revealed"], q["t1"])
        sent = {key: Rising((w["seq"], (w["t0"], w["tok"])) for w in writes) for key, writes in self.applied.items()}
        shown = {key: Rising((-w["seq"], (-w["revealed"], w["tok"])) for w in writes) for key, writes in self.applied.items()}
        told = {key: Rising((-w["seq"], (-w["t1"], w["tok"])) for w in writes if acked(w)) for key, writes in self.applied.items()}
        def ends(cut):
            """The last write sent among those in the cut, and the first revealed and the first acknowledged among the rest."""
            shards = [((index, shard), seq) for index, vector in cut.items() for shard, seq in enumerate(vector) if (index, shard) in sent]; none = (-math.inf, 0)
            return [max((table[key].upto(seq if table is sent else -seq - 1, none) for key, seq in shards), default=none) for table in (sent, shown, told)]
        whole = collections.defaultdict(dict)
        for q in self.answers + [b for b in self.of["backup"] if "cut" in b]:
            if "txn" in q:
                self.hold("Q5", all(whole[q["txn"]].setdefault(index, vector) == vector for index, vector in q["cut"].items()), q["t0"], lambda: f"{q['cut']} after {whole[q['txn']]}")
            (last_sent, b), (first_shown, a), (first_told, missing) = ends(whole[q["txn"]] if "txn" in q else q["cut"]); backup = q["kind"] == "backup"
            self.hold("O11" if backup else "P2 Q5" if "txn" in q else "P2", last_sent <= -first_shown, q["t0"], lambda: f"n{q['node']}'s cut {q['cut']} holds {self.by_token[b]} without {self.by_token[a]}")
            lack = lambda: f"n{q['node']}, asked at {q['t0']:.3f}, age_ms {q.get('age')}, cut {q['cut']}, lacks {self.by_token[missing]}"
            if backup or q.get("fresh") == "latest": self.hold("O11" if backup else "Q2", -first_told >= q["t0"], q["t0"], lack)
            if backup: continue
            if "named" in q: self.hold("N1", -first_told >= q["named"], q["t0"], lack)
            if q["age"] is None: self.hold("Q1", "named" in q, q["t0"], lambda: f"no age_ms, though the cut is not a named one: {lack()}")
            elif not self.stood_with_vouchers(q["node"], -first_told, q.get("named", q.get("began", q["t0"])), q["t1"]): self.hold("Q1", -first_told >= q["t0"] - q["age"] / 1000 - .002, q["t0"], lack)
            if "txn" not in q and "how" not in q: self.hold("Q4", q["age"] <= 30000, q["t0"], lambda: f"n{q['node']} answered at age_ms {q['age']}")
            if q.get("floor"): self.hold("Q3", covers(q["cut"], q["floor"]["seq_no"]), q["t0"], lambda: f"n{q['node']}: {q['cut']} for min_cut {q['floor']}")
            w = self.by_token.get(q.get("after"))
            if w and not self.during(w["t0"], q["t1"]):
                self.hold("W10", q["cut"]["log"][w["shard"]] >= w["seq"] and w["t1"] - w["t0"] < 5.5, q["t0"], lambda: f"n{q['node']}'s cut {q['cut']['log']} after {w}")

    def stood_with_vouchers(self, node, missed, t0, t1):
        """Only for an answer during such a fault, whose losses of time came after the first write that it lacks."""
        faults = [f for f in self.during(t0, t1) if "losses" in f]
        stood = {n for f in faults for n, began, ended in f["losses"] if began <= t1 and ended >= min(missed, t0)}
        return node in stood and len(stood) >= faults[0]["fewest_vouching"]

    def order(self):
        for names in (("a", "b", "log", "hot"), ("a", "b"), ("a",), ("b",)):
            chain = sorted(((sum(sum(q["cut"][n]) for n in names), q) for q in self.answers if set(names) <= q["cut"].keys()), key=lambda p: p[0])
            for (_, x), (_, y) in zip(chain, chain[1:]): self.hold("P3", covers({n: y["cut"][n] for n in names}, x["cut"]), y["t0"], lambda: f"{x['cut']} and {y['cut']} cross")
        reached = collections.defaultdict(dict)
        for q in sorted((q for q in self.answers if "connection" in q), key=lambda q: q["t0"]):
            before = reached[q["connection"]]; self.hold("P3", covers(q["cut"], before), q["t0"], lambda: f"{q['connection']} went from {before} to {q['cut']}"); before.update(q["cut"])

    def counts(self):
        log = [w for w in self.writes if w["index"] == "log"]
        least, most = sorted(w["t1"] for w in log if acked(w)), sorted(w["t0"] for w in log if "seq" in w or unknown(w) and not self.of["final"])
        for c in self.of["count"]:
            low, high = bisect.bisect_left(least, c["t0"]), bisect.bisect_right(most, c["t1"])
            if c["status"] == 200: self.hold("W9", low <= c["count"] <= high, c["t0"], lambda: f"n{c['node']} counted {c['count']}, outside {low} to {high}")

    def availability(self):
        ages, worst = collections.defaultdict(list), collections.defaultdict(lambda: collections.defaultdict(float))
        def most(r, what, value):
            for f in self.during(r["t0"], r["t1"]): worst[id(f)][what] = max(worst[id(f)][what], value)
        for q in self.of["query"]:
            if self.excused(q): continue
            met = self.during(q.get("began", q["t0"]), q["t1"]); t = max([q["t0"]] + [f["t0"] for f in met if f["t0"] < q["t1"]][-1:])
            ids = " ".join({"P6"} | {p for f in met for p in f.get("also", "").split()}) if met else "Q9"
            what = f"{q['name']}, {q.get('how') or ('in a transaction' if 'txn' in q else q.get('fresh'))}, on n{q['node']}, from {q['t0']:.1f} to {q['t1']:.1f}s"
            self.hold(ids, "cut" in q, t, lambda: f"{what} failed: {q['error']}")
            if "cut" not in q or "txn" in q or "how" in q: continue
            if met: self.hold(ids, q["age"] <= 5000, t, lambda: f"age_ms {q['age']}: {what}"); most(q, "oldest cut", q["age"] / 1000); most(q, "slowest query", q["t1"] - q["t0"])
            elif q["fresh"] == "refresh": ages["idle" if q["name"] == "idle" else "busy"].append(q["age"])
        for kind, values in ages.items():
            self.hold("P4", percentile(values, .99) < 1500, -1, lambda: f"p99 of {percentile(values, .99)} ms in {len(values)} answers on {kind} indices"); self.checked["P4"] += len(values) - 1
            self.notes.append(f"healthy, {kind} indices: p99 of age_ms {percentile(values, .99)}, most {max(values)}")
        for node in {p["node"] for p in self.of["pulse"]}:       # from the sending of a bulk until each shard has saved it or a later one
            saved, next_whole = {}, math.inf
            for p in sorted((p for p in self.of["pulse"] if p["node"] == node), key=lambda p: -p["t0"]):
                for shard in p["shards"]: saved[shard] = min(saved.get(shard, math.inf), p["t1"])
                if not p["errors"]: next_whole = min(next_whole, p["t1"])
                end = min(next_whole, max(saved.get(shard, math.inf) for shard in range(6))); span = dict(p, t1=min(end, p["t0"] + 5))
                if end == math.inf or self.excused(span): continue
                most(span, "writes stalled", end - p["t0"]); ids = " ".join({"P6"} | {x for f in self.during(span["t0"], span["t1"]) for x in f.get("also", "").split()})
                self.hold(ids, end - p["t0"] <= 5, max([p["t0"]] + [f["t0"] for f in self.during(span["t0"], span["t1"])]), lambda: f"writes through n{node} stalled {end - p['t0']:.1f} s from {p['t0']:.1f}s {p['errors'] or ''}")
        for r in self.of["rare"]:
            if not self.excused(r): self.hold("P6", r["saved"] and r["t1"] - r["t0"] <= 5, r["t0"], lambda: f"a bulk to `rare` or `races` through n{r['node']} stalled {r['t1'] - r['t0']:.1f} s, saved: {r['saved']}")
        for f in self.faults:
            if f["name"] == "kill" and worst[id(f)]: self.hold("O18", worst[id(f)]["writes stalled"] <= 4, f["t0"], lambda: f"writes waited {worst[id(f)]['writes stalled']:.1f} s")
            self.notes.append(f"{f['name']} of {f['victims']} at {f['t0']:.0f}s: " + "".join(f"{k} {v:.1f} s, " for k, v in sorted(worst[id(f)].items())) + f"well {f['t2'] - f['t1']:.0f} s after its end" + f.get("remark", ""))
        for r in self.of["recorder-late"]: self.notes.append(f"the recorder itself was held up for {r['t1'] - r['t0']:.1f} s at {r['t0']:.1f}s")

    def silence(self):
        """Spells in which some shards, or one node's SQL, must not answer."""
        for s in self.of["silence"]:
            inside = lambda r: s["t0"] < r["t0"] and r["t1"] < s["t1"]; shards = {tuple(x) for x in s.get("shards", [])}
            for r in self.writes + self.gets if shards else [q for q in self.of["query"] if q["node"] == s["node"]]:
                if not inside(r): continue
                spoke = "cut" in r if not shards else (r["index"], r.get("shard")) in shards and (r["kind"] == "get" or acked(r))
                self.hold(s["promise"], not spoke, r["t0"], lambda: f"{s['why']}, yet: {str(r)[:400]}")
                if s["promise"] == "W12" and r["kind"] == "write": self.hold("W12", r["t1"] - r["t0"] < 30, r["t0"], lambda: f"no 503 after 20 s: {r}")

    def deletions(self):
        writes = {w["tok"]: w for w in self.of["write"] if w.get("doomed") and w["t1"] is not None}
        reads = self.of["doomed-rows"] + [dict(g, toks=[g["doc"]["tok"]]) for g in self.of["get"] if g.get("doomed") and g.get("doc")]
        for r in reads:
            for tok in r["toks"]:
                if tok in writes: self.hold("W2", not refused(writes[tok]), r["t0"], lambda: f"refused, yet seen: {writes[tok]}")
        steps = self.of["schema"]
        for at, d in enumerate(steps):
            if d["op"] != "delete" or d["status"] != 200: continue
            later = [s for s in steps[at + 1:] if s["index"] == d["index"] and s["status"] != -1]
            made, next_delete = (next((s["t0"] for s in later if s["op"] == op), math.inf) for op in ("create", "delete"))
            if not self.during(d["t0"], d["t1"]): self.hold("M3", d["t1"] - d["t0"] < 10, d["t0"], lambda: f"a deletion took {d['t1'] - d['t0']:.1f} s")
            after = [w for w in writes.values() if w["index"] == d["index"] and acked(w) and d["t1"] < w["t0"] and w["t1"] < next_delete]
            for w in after: self.hold("M3", w["t1"] > made, w["t0"], lambda: f"acknowledged, though the deletion was at {d['t1']:.2f}: {w}")
            for r in reads:
                if r["index"] != d["index"] or r["t0"] < d["t1"] or r["t1"] > next_delete: continue
                old = [tok for tok in r["toks"] if tok in writes and acked(writes[tok]) and writes[tok]["t1"] < made]
                self.hold("M3", not old, r["t0"], lambda: f"n{r['node']} showed {writes[old[0]]} from the index deleted at {d['t1']:.2f}")
                lost = [w for w in after if w["t1"] < r["t0"] and w["tok"] not in r["toks"]] if r.get("latest") else []
                self.hold("M3", not lost, r["t0"], lambda: f"sent after the deletion and acknowledged, but not in the new index: {lost[0]}")

    def tools(self):
        for b in self.of["backup"]:
            if "error" in b: self.hold("O11", not b["named"] and self.excused(b), b["t1"], lambda: f"a backup from n{b['node']}, begun at {b['t0']:.1f}s, failed: {b['error']}")
        for kind, promise in (("load", "O13"), ("restore", "O12")):
            for r in self.of[kind]:
                if r["found"]: self.hold(promise, r["found"] == [r["rows"]] * 2, r["t0"], lambda: f"{kind} ended well with {r['found']} of {r['rows']} rows")
                elif "error" in r and not self.excused(r): self.hold(promise, False, r["t1"], lambda: f"{kind}, begun at {r['t0']:.1f}s, failed: {r['error']}")

    def report(self, width=700):
        for note in self.notes: print("     ", note)
        for promise in IDS:
            cases = sorted(self.broken[promise])
            if not cases: print(f"{promise:4} " + (f"held, {self.checked[promise]} checks" if self.checked[promise] else "not exercised")); continue
            print(f"{promise:4} BROKEN in {len(cases)} of {self.checked[promise]} checks"); kinds = collections.defaultdict(list)
            for t, phase, text in cases: kinds[phase, re.sub(r"[\d.]+|^.* failed:", "", text)[:14]].append(text)
            for (phase, _), texts in list(kinds.items())[:25]:
                size = lambda text: float((re.search(r"(?:^age_ms|stalled) ([\d.]+)", text) or [0, 0])[1])
                print(f"       [{phase}] {len(texts)} like: {max(texts, key=size)[:width]}")
        return [p for p in IDS if self.broken[p]]
