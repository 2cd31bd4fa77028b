"""The faults of promise_check.py. Each takes the victim and its argument, and returns with the fault over. Those marked `single` are of one node, so promise 6 applies."""
import asyncio, collections, concurrent.futures, contextlib, glob, multiprocessing, random, re, resource
from checks import single_writes
from lib.promise_clients import *
from lib.promise_judge import percentile

def single(f): f.single = True; return f

def fill_up(folder):
    free = shutil.disk_usage(folder).free
    if free: sh(f"fallocate -l {free} {folder}/{len(os.listdir(folder))}", False)

class Faults:
    def __init__(self, lab, clients, seed, seconds):
        self.lab, self.clients, self.lot, self.seconds, self.fact = lab, clients, random.Random(seed), seconds, clients.fact
    def deal(self, text):
        """NAME[:ARGUMENT][@assembler|leader|any]. False if the cluster did not recover."""
        lab = self.lab; text, _, aim = text.partition("@"); name, _, arg = text.partition(":"); fault = getattr(self, name.replace("-", "_"))
        victim = lab.aim(aim or self.lot.choice(["assembler", "leader"]), self.lot); say(f"{text} on n{victim}" + " (the assembler)" * (victim == lab.aim("assembler", self.lot)))
        self.now = self.clients.note("fault", name=text, victims=[victim], single=hasattr(fault, "single"), t0=now(), t1=1e9, t2=1e9)
        fault(victim, *([int(arg)] if arg else [])); lab.heal(); self.now["t1"] = now()
        for n, code in lab.exited().items(): self.fact("O3", False, f"n{n} exited with {code}"); lab.start(n)
        took = lab.green(180); self.fact("O3", took is not None, f"not well 3 minutes after the end of the fault: {lab.trouble}")
        if took is None:
            for n in lab.process: lab.signal(n, "QUIT")
            return False
        self.now["t2"] = now(); self.clients.settle(); return True
    def wait(self): time.sleep(self.seconds)
    def silent(self, promise, why, seconds, **what):
        t0 = now(); time.sleep(seconds); self.clients.note("silence", promise=promise, why=why, t0=t0, t1=now(), **what)
    def note_health(self, v):
        status, health = self.lab.call(self.lab.others(v)[0], "GET", "/_cluster/health")
        if status == 200 and self.seconds < 55: self.fact("O4", health["status"] != "green", f"green {self.seconds} s after n{v} was killed")

    # One node
    @single
    def kill(self, v): self.lab.kill(v); self.wait(); self.note_health(v); self.lab.start(v)
    @single
    def power(self, v): self.lab.power_off(v); self.wait(); self.lab.start(v)
    @single
    def pause(self, v): self.lab.signal(v, "STOP"); self.wait(); self.lab.signal(v, "CONT")
    @single
    def empty_disk(self, v): self.lab.kill(v); self.lab.wipe(v); self.lab.start(v)
    @single
    def old_disk(self, v): self.lab.keep_copy(v); self.wait(); self.lab.kill(v); self.lab.put_copy_back(v); self.lab.start(v)
    @single
    def crash_loop(self, v):
        """Loses power again and again while it starts and catches up, the first time with its disk."""
        self.lab.kill(v); self.lab.wipe(v)
        for _ in range(5): self.lab.start(v); time.sleep(self.lot.uniform(2, 8)); self.lab.power_off(v)
        self.lab.start(v)
    @single
    def corrupt(self, v):
        self.lab.kill(v); self.now["also"] = "O9"
        for path in self.lot.sample(sorted(p for p in glob.glob(f"{self.lab.data(v)}/groups/**", recursive=True) if os.path.isfile(p) and os.path.getsize(p)), 8):
            with open(path, "r+b") as f: at = self.lot.randrange(min(os.path.getsize(path), 50000)); f.seek(at); byte = f.read(1)[0]; f.seek(at); f.write(bytes([byte ^ 0x55]))
        self.lab.start(v)
    @single
    def partition(self, v):
        self.lab.split([v], self.lab.others(v)); time.sleep(min(11, self.seconds)); self.silent("M5", f"n{v} was cut off for over 11 s", max(0, self.seconds - 11), node=v)
    @single
    def deaf(self, v): self.lab.drop(self.lab.others(v), [v]); self.wait()
    @single
    def mute(self, v): self.lab.drop([v], self.lab.others(v)); self.wait()
    @single
    def link(self, v, peers=1):
        """Cut off from some of its peers, the assembler first."""
        first = self.lab.aim("assembler", self.lot); first = first if first != v else self.lab.aim("leader", self.lot)
        cut = [first] + self.lot.sample(self.lab.others(v, first), peers - 1); self.now["remark"] = f"; cut from {cut}"; self.lab.split([v], cut); self.wait()
    @single
    def flap(self, v, ms=1500):
        end = now() + self.seconds
        while now() < end: self.lab.split([v], self.lab.others(v)); time.sleep(ms / 1000); sh("nft flush chain ip lab between"); time.sleep(ms / 3000)
    @single
    def loss(self, v, percent=40): self.lab.split([v], self.lab.others(v), percent); self.wait()
    @single
    def large_packets(self, v):
        """Only its large packets are lost, as behind a wrong MTU."""
        for side in ("saddr", "daddr"): sh(f"nft 'add rule ip lab between ip {side} {self.lab.ip(v)} meta length > 1200 drop'")
        self.wait()
    @single
    def slow(self, v, ms=1200): self.lab.delay(v, ms); self.wait()
    @single
    def narrow(self, v, kbit=1000): self.lab.narrow(v, kbit); self.wait()
    @single
    def stutter(self, v, ms=1300):
        end = now() + self.seconds
        while now() < end: self.lab.signal(v, "STOP"); time.sleep(ms / 1000); self.lab.signal(v, "CONT"); time.sleep(ms / 1000 * self.lot.choice([.02, .1, .2]))
    @single
    def starve(self, v, rivals=12):
        """Shares one core with busy loops."""
        cores = sorted(os.sched_getaffinity(0)); pin = lambda allowed: sh(f"taskset -apc {','.join(map(str, allowed))} {self.lab.process[v].pid}", False)
        loops = [subprocess.Popen(["taskset", "-c", str(cores[-1]), "sh", "-c", "while :; do :; done"]) for _ in range(rivals)]; pin(cores[-1:]); pin(cores[-1:]); self.wait()
        for loop in loops: loop.kill(); loop.wait()
        pin(cores); pin(cores)
    @single
    def slow_disk(self, v, ms=2000): self.lab.disk[v].set(ms); self.wait()
    @single
    def hung_disk(self, v): self.lab.disk[v].set(10 ** 9); self.wait()
    @single
    def frozen_disk(self, v, ms=10 ** 9): self.lab.disk[v].set(ms, 2); self.wait()
    @single
    def frozen_disk_and_log(self, v): self.lab.disk[v].set(10 ** 9, 2, 1); self.wait()
    @single
    def frozen_files(self, v):
        """The kernel holds every change to its file system, as for a snapshot of the volume."""
        sh(f"fsfreeze -f {self.lab.mem}/disk{v}")
        try: self.wait()
        finally: sh(f"fsfreeze -u {self.lab.mem}/disk{v}")
    @single
    def dead_disk(self, v): self.lab.unplug(v); self.wait(); self.lab.power_off(v); self.lab.start(v)
    @single
    def failing_disk(self, v): self.lab.disk[v].set(0, 1); self.wait()
    @single
    def flaky_disk(self, v, level=4): self.flake([v], level)
    def flake(self, nodes, level):
        """Now and then, one call to the disk fails. No byte is harmed."""
        for chance in (10, 100, 30, 600):
            for n in nodes: self.lab.disk[n].set(0, level, chance)
            time.sleep(self.seconds / 2)
    @single
    def resets(self, v, permille=10): self.lab.reset(v, permille); self.wait()
    @single
    def few_files(self, v): self.ration_files([v])
    def ration_files(self, nodes):
        """The limit on open files is about as many as are open."""
        pids, end = [self.lab.process[n].pid for n in nodes], now() + self.seconds; usual = resource.prlimit(pids[0], resource.RLIMIT_NOFILE)
        def limit(most):
            for pid in pids:
                with contextlib.suppress(OSError): resource.prlimit(pid, resource.RLIMIT_NOFILE, (most(pid), usual[1]))
        while now() < end: limit(lambda pid: len(os.listdir(f"/proc/{pid}/fd")) + self.lot.randint(-5, 2)); time.sleep(.5)
        limit(lambda _: usual[0])
    @single
    def full_disk(self, v):
        self.now["also"] = "O10"; filler, end = f"{self.lab.mem}/disk{v}/filler", now() + self.seconds; os.mkdir(filler)
        while now() < end: fill_up(filler); time.sleep(.2)
        shutil.rmtree(filler)
    @single
    def sigterm(self, v):
        """With requests of each kind under way, none of which needs more than a second."""
        lab, results, go = self.lab, [], threading.Barrier(13)
        def one(kind):
            c = Pg(lab, v) if kind == "pg" else Http(lab, v); c.query("SET cutline.freshness = latest") if kind == "pg" else c.call("GET", "/"); go.wait(); t0 = now()
            if kind == "pg":
                try: c.query("SELECT count(*) FROM a"); error = None
                except (OSError, PgError) as e: error = repr(e)
            else: error = (self.clients.write(c, "log", f"t{self.clients.token()}", "index", {}, suffix="?refresh=wait_for") if kind == "write" else self.clients.ask_http(c, "spend", fresh="latest")).get("error")
            results.append((kind, t0, now(), error)); c.close()
        threads = [spawn(one, kind) for kind in ("pg", "write", "query") * 4]; go.wait(); time.sleep(.1)
        process = lab.process.pop(v); t = now(); process.terminate(); process.wait(); self.fact("O1", now() - t <= 15, f"n{v} stopped {now() - t:.1f} s after SIGTERM")
        for thread in threads: thread.join()
        for kind, t0, t1, error in results:
            if t0 < t - .05 and t1 > t: self.fact("O1", not error, f"a {kind} sent {t - t0:.2f} s before SIGTERM ended {t1 - t:.2f} s after it with {error}", t)
        self.now["also"] = "O2"; lab.start(v)
    @single
    def outage(self, v, how=0):
        """Longer than --rebuild-after: killed (0), cut off (1), paused (2), or back with an old disk (3)."""
        lab = self.lab; began = now()
        if how == 3: lab.keep_copy(v); time.sleep(2)
        lab.split([v], lab.others(v)) if how == 1 else lab.signal(v, "STOP") if how == 2 else lab.kill(v); time.sleep(75)
        if lab.count > 3:
            short = lambda: [key for key, on in lab.placement().items() if len(on - {v}) < 3]
            while short() and now() < began + 135: time.sleep(2)
            found = short(); self.fact("O5", not found, f"{now() - began:.0f} s after n{v} left, these had not three voters elsewhere: {found}")
        if how == 3: lab.put_copy_back(v)
        lab.signal(v, "CONT") if how in (1, 2) else lab.start(v)
    @single
    def drain(self, v):
        lab, other = self.lab, self.lab.others(v)[0]; self.now.update(victims=[], also="O6"); admin = lambda *args: lab.tool("admin", *args, "--http", lab.http(other))
        self.fact("O6", admin("forget-node", f"n{v}").returncode, "forget-node took a node that is up")
        if lab.count < 4: return
        admin("drain", f"n{v}"); end = now() + 120; copies = lambda: next(int(r["copies"]) for r in lab.table("nodes") if r["name"] == f"n{v}")
        while copies() and now() < end: time.sleep(1)
        self.fact("O6", not copies(), f"n{v} holds {copies()} replicas 2 minutes after drain"); admin("undrain", f"n{v}"); time.sleep(10)
    @single
    def struck_drain(self, v, wipes=0):
        """A node is drained, forgotten and added again, while one node, perhaps the same, loses power over and over, and its disk `wipes` times."""
        lab, lot = self.lab, self.lot; struck = lot.choice(lab.nodes); self.now.update(victims=[v, struck], single=struck == v, also="O6", remark=f"; n{struck} was struck")
        def admin(*args):
            for _ in range(10):
                if not lab.tool("admin", *args, "--http", lab.http(lot.choice(lab.others(v, struck)))).returncode: return True
                time.sleep(2)
        def strike(wipe):
            time.sleep(lot.uniform(0, 4)); lab.power_off(struck)
            if wipe: lab.wipe(struck)
            time.sleep(lot.uniform(0, 4)); lab.start(struck); lab.listening(struck)
        copies = lambda: next((int(r["copies"]) for r in lab.table("nodes") if r["name"] == f"n{v}"), 1)
        admin("drain", f"n{v}")
        for at in range(3): strike(at < wipes)
        end = now() + 120
        while copies() and now() < end: time.sleep(1)
        left = copies(); self.fact("O6", not left, f"n{v} holds {left} replicas 2 minutes after the last blow to a drain")
        if left: admin("undrain", f"n{v}"); return
        lab.kill(v); lab.wipe(v); self.fact("O6", admin("forget-node", f"n{v}"), f"n{v} was drained and stopped, and could not be forgotten"); lab.start(v); lab.listening(v)
        for _ in range(2): strike(False)
    @single
    def replicas(self, v):
        """Changes number_of_replicas, never to under 2, around the loss of a node."""
        lab = self.lab; self.now["also"] = "M4"
        def change():
            for index in ("a", "b", "hot", "log", "big"):
                status, reply = lab.call(lab.others(v)[0], "PUT", f"/{index}/_settings", {"index": {"number_of_replicas": self.lot.randrange(2, lab.count)}})
                if 400 <= status < 500: self.fact("M4", False, f"{status} {reply}")
        change(); time.sleep(self.lot.uniform(0, 4)); lab.power_off(v); time.sleep(3); change(); time.sleep(self.lot.uniform(0, 6)); lab.wipe(v); lab.start(v); time.sleep(4); change(); time.sleep(2)
    @single
    def recreate(self, v, nodes=1):
        """An index is deleted and made again while one node, or two together, are cut off, and their clients go on."""
        lab = self.lab; away = [v] + self.lot.sample(lab.others(v), nodes - 1); self.now.update(victims=away, single=nodes == 1)
        with self.clients.held:
            lab.split(away, lab.others(*away)); time.sleep(self.lot.choice([0, 4])); self.clients.schema_round(lab.others(*away), self.lot, 8); lab.heal(); time.sleep(6)
    @single
    def heavy_query(self, v):
        self.now.update(victims=[], also="P8"); c = Pg(self.lab, v); c.query("SET statement_timeout = '10s'"); t0 = now()
        try: outcome = c.query("SELECT count(*) FROM big x JOIN big y ON md5(x.pad || y.pad) < '0'")
        except (PgError, OSError) as e: outcome = repr(e)
        self.fact("Q10", "57014" in str(outcome) and now() - t0 < 12, f"a statement with a timeout of 10 s ended after {now() - t0:.1f} s with {outcome}")
    @single
    def stalled_clients(self, v):
        self.now.update(victims=[], also="P9"); held = []
        for at in range(60):
            try: c = Pg(self.lab, v); c.send((b"Q", b"SELECT * FROM big" + b" ORDER BY pad DESC" * (at % 2) + b"\0")); held.append(c); time.sleep(.15)
            except OSError: pass
        self.wait()
        for c in held: c.close()

    # Several nodes
    def everyone(self): self.now["victims"] = list(self.lab.nodes); return self.lab.nodes
    def restart(self, nodes):
        for n in nodes: self.lab.start(n)
    def kill_all(self, v): self.lab.kill(*self.everyone()); self.restart(self.lab.nodes)
    def sigterm_all(self, v):
        ended = [self.lab.process.pop(n) for n in self.everyone()]; t = now()
        for process in ended: process.terminate()
        for process in ended: process.wait()
        self.fact("O1", now() - t <= 15, f"the last node stopped {now() - t:.1f} s after SIGTERM to all"); self.lab.power_off(*self.lab.nodes); self.lab.wipe(v); self.restart(self.lab.nodes)
    def pause_all(self, v):
        for n in self.everyone(): self.lab.signal(n, "STOP")
        self.wait()
        for n in self.lot.sample(self.lab.nodes, self.lab.count): self.lab.signal(n, "CONT"); time.sleep(self.lot.uniform(0, 3))
    def flaky_disks(self, v, level=3):
        self.flake(self.everyone(), level)
        if self.lot.random() < .5: self.lab.power_off(*self.lab.nodes)
        for n, code in self.lab.exited().items(): self.fact("O3", False, f"n{n} exited with {code}"); self.lab.kill(n)
        self.calm()
    def few_files_all(self, v): self.ration_files(self.everyone())
    def resets_all(self, v, permille=5):
        for n in self.everyone(): self.lab.reset(n, permille)
        self.wait()
    def clocks(self, v, most=200):
        """Every wall clock jumps back and forth by up to so many seconds, and one node loses power."""
        lab = self.lab; self.now["single"] = True
        for at in range(self.seconds):
            for n in lab.nodes: lab.disk[n].shift_clock(self.lot.randint(-most, most))
            if at == self.seconds // 2: lab.power_off(v); lab.start(v)
            time.sleep(1)
        for n in lab.nodes: lab.disk[n].shift_clock(0)
    def thin(self, v, drains=0):
        """A storm, during which indices go down to one or two replicas and up again, and perhaps a node `drains`. No disk is lost until all have three once more."""
        lab, lot, raging = self.lab, random.Random(self.lot.random()), True; self.everyone(); indices = ("a", "b", "hot", "log")
        change = lambda index, replicas: lab.call(lot.choice(lab.nodes), "PUT", f"/{index}/_settings?force=true", {"number_of_replicas": replicas}, 3)[0]
        def upkeep():
            while raging:
                change(lot.choice(indices), lot.choice([0, 0, 1, 2])); time.sleep(lot.uniform(0, 1.5))
                if drains and lot.random() < .4: drain(lot.choice(["PUT", "DELETE"]))
        drain = lambda method: lab.call(lot.choice(lab.nodes), method, f"/_nodes/n{v}/_drain", timeout=3)[0]
        thread = spawn(upkeep); self.wait(); self.storm(v); lab.green(60); self.wait(); self.storm(v)
        raging = False; thread.join(); end = now() + 120; lab.green(60)
        while drain("DELETE") != 200 and now() < end: time.sleep(1)
        for index in indices:
            while change(index, 2) != 200 and now() < end: time.sleep(1)
        if lab.green(120) is not None: self.power_all(v)
    def power_all(self, v): self.lab.power_off(*self.everyone()); self.lab.wipe(v); self.restart(self.lab.nodes)
    def power_all_old(self, v): self.lab.keep_copy(v); time.sleep(8); self.lab.power_off(*self.everyone()); self.lab.put_copy_back(v); self.restart(self.lab.nodes)
    def power_all_lagging(self, v):
        """One node has missed the last writes when all lose power, and the disk that is lost is another's. Then the power fails again."""
        lab = self.lab; behind = self.lot.choice(lab.others(v)); self.everyone(); lab.split([behind], lab.others(behind)); time.sleep(7)
        lab.power_off(*lab.nodes); lab.heal(); lab.wipe(v); self.restart(lab.nodes); time.sleep(self.lot.uniform(4, 14)); lab.power_off(*lab.nodes); self.restart(lab.nodes)
    def trio(self, v):
        held = {key: on for key, on in self.lab.placement().items() if key[0] in ("a", "b", "hot", "log")}
        return held, [v] + self.lot.sample(sorted(next((on for on in held.values() if v in on), set(self.lab.nodes)) - {v}), 2)
    def stale_wiped_down(self, v):
        lab = self.lab; held, (stale, wiped, down) = self.trio(v); self.now["victims"] = [stale, wiped, down]
        lab.keep_copy(stale); time.sleep(5); lab.kill(stale, wiped, down); lab.put_copy_back(stale); lab.wipe(wiped); self.restart([stale, wiped])
        self.silent("P7", f"n{stale} had an old disk, n{wiped} none, and n{down} was down", 30, shards=[key for key, on in held.items() if on == {stale, wiped, down}]); lab.start(down)
    def two_down(self, v):
        held, (x, y, _) = self.trio(v); self.now["victims"] = [x, y]; self.lab.kill(x, y)
        self.silent("W12", f"n{x} and n{y} were down", 40, shards=[key for key, on in held.items() if {x, y} <= on]); self.restart([x, y])
    def lost_shard(self, v):
        """An index without replicas loses a node. The usual clients show whether the others are held up."""
        lab = self.lab; self.now.update(single=True, also="P8"); other = lab.others(v)[0]
        lab.create("frail", 2 * lab.count, FIELDS, number_of_replicas=0); lab.green(); lab.fill("frail", ((i, {"k": i}) for i in range(200))); lab.call(other, "POST", "/_refresh")
        lab.kill(v); time.sleep(1); t0 = now(); status, r = lab.sql(other, "SELECT sum(k) FROM frail", cache=False)
        self.fact("Q12", status != 200 and "frail" in reason(r) and now() - t0 < 10, f"after {now() - t0:.1f} s: {status} {str(r)[:300]}")
        time.sleep(33); status, r = lab.sql(other, "SELECT sum(k) FROM frail", cache=False); self.fact("Q4", status != 200 and "frail[" in reason(r), f"{status} {str(r)[:300]}")
        lab.start(v); lab.green(); lab.call(other, "DELETE", "/frail")
    def full_disks(self, v, nodes=0):
        """Some disks, or all, fill up together, and the power fails before there is room again."""
        lab = self.lab; self.everyone(); full = [v] + self.lot.sample(lab.others(v), (nodes or lab.count) - 1); end = now() + self.seconds
        fillers = [f"{lab.mem}/disk{n}/filler" for n in full]; sh("mkdir " + " ".join(fillers))
        while now() < end: [fill_up(filler) for filler in fillers]; time.sleep(.1)
        for n, code in lab.exited().items(): self.fact("O10", False, f"n{n} exited with {code} on a full disk")
        if self.lot.random() < .5: lab.power_off(*lab.nodes)
        sh("rm -rf " + " ".join(fillers)); self.calm()
    def woken(self, v):
        """A paused node is replaced under its name at another address, and wakes on one side of a split, with its clients. Then the machines change back."""
        lab, spare = self.lab, self.lab.count; self.everyone(); old = lab.process.pop(v); old.send_signal(signal.SIGSTOP)
        if spare not in lab.space: lab.build(spare)
        log = open(f"{lab.dir}/n{v}-replacement.log", "a"); lab.wipe(spare)
        lab.process[spare] = subprocess.Popen(lab.command(spare, name=f"n{v}"), env=lab.env(spare), stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        lab.listening(spare); self.fact("O3", lab.green(120) is not None, f"not well with a replacement of n{v}: {lab.trouble}")
        side = [v] + self.lot.sample(lab.others(v), lab.count // 2); lab.split(side, lab.others(*side) + [spare]); old.send_signal(signal.SIGCONT); self.wait(); lab.heal()
        time.sleep(5); old.kill(); old.wait(); self.fact("O3", lab.green(120) is not None, f"not well after n{v} woke: {lab.trouble}")
        lab.kill(spare); lab.wipe(v); lab.start(v)
    def needless_override(self, v):
        """accept-data-loss on indices that have lost nothing, with all nodes up and with one just killed."""
        lab, other = self.lab, self.lab.others(v)[0]; self.everyone(); accept = lambda index: lab.tool("admin", "accept-data-loss", index, "--http", lab.http(other))
        accept("a"); accept("hot"); lab.kill(v); accept("b"); lab.start(v); accept("log")
    def metadata_loss(self, v):
        """All nodes but one are away while the metadata's loss is accepted, and then return. No shard was given up, so no write may be lost."""
        lab = self.lab; self.everyone(); left = self.lot.choice([v, self.lot.randrange(3)]); away = lab.others(left)
        with self.clients.held:     # The override may undo a deletion, and rightly leave that index red.
            lab.split([left], away) if self.lot.random() < .5 else lab.power_off(*away)
            time.sleep(12); done = lab.tool("admin", "accept-metadata-loss", "--http", lab.http(left)); self.now["remark"] = f"; n{left} said {(done.stdout + done.stderr).strip()[:150]}"
            time.sleep(5); ran_on = all(map(lab.alive, away)); self.calm()
            if ran_on and not done.returncode:     # The majority stays a cluster of its own, and the operator chooses it.
                time.sleep(5); chosen = lab.tool("admin", "rejoin", "--http", lab.http(left))
                self.fact("O3", not chosen.returncode, f"n{left} could not rejoin: {chosen.stderr[:150]}"); lab.kill(left); lab.start(left)
        if not ran_on and not done.returncode: self.send_back(away)
    def send_back(self, given_up):
        """If `schema` deletes its index before these nodes are back, they wait with their writes to it. The operator gives those up, and no others."""
        lab, waiting, end = self.lab, set(given_up), now() + 60
        while waiting and now() < end:
            n = min(waiting); status, health = lab.call(n, "GET", "/_cluster/health", timeout=10); time.sleep(.5)
            if re.search(r"since it may have writes to index \[d\d+\]", str(health)):
                self.fact("O3", health["status"] == "red" and f"rejoin --http {lab.http(n)}" in str(health), f"n{n} waits, and does not say so: {health}")
                self.fact("O3", not lab.tool("admin", "rejoin", "--http", lab.http(n)).returncode, f"n{n} could not rejoin"); waiting.remove(n)
            elif status == 200 and health["number_of_nodes"]: waiting.remove(n)
    def storm(self, v):
        """Faults on top of one another. No disk is lost."""
        lab, lot = self.lab, self.lot; self.everyone(); end = now() + 2 * self.seconds
        while now() < end:
            n = lot.choice(lab.nodes); some = lot.sample(lab.nodes, lab.count // 2)
            lot.choice([lambda: lab.power_off(n), lambda: lab.kill(n), lambda: lab.signal(n, "STOP"), lambda: lab.split(some, lab.others(*some)), lambda: lab.drop([n], lot.sample(lab.others(n), 2)),
                        lambda: lab.split([n], lab.others(n), 30), lambda: lab.delay(n, lot.choice([100, 600, 2000])), lambda: lab.disk[n].set(lot.choice([200, 3000]))])()
            time.sleep(lot.uniform(1, 4))
            if lot.random() < .5: self.calm(); time.sleep(lot.uniform(1, 5))
        self.calm()
    def calm(self):
        self.lab.heal()
        for n in self.lab.nodes: self.lab.signal(n, "CONT") if n in self.lab.process else self.lab.start(n)

    # Faults in the middle of a change
    def outrun_logs(self):
        """Fills the logs of `a` with updates that find no document, until they have dropped all that they held before."""
        lab = self.lab; logs = lambda: [path.rsplit("/", 1) for n in lab.process for path in glob.glob(f"{lab.data(n)}/groups/*/log/*/current/log_*")]
        def firsts(): return dict(sorted(((folder, int(re.search(r"\d+", name)[0])) for folder, name in logs()), reverse=True))
        padding = self.clients.note("fault", name="padding", victims=[], single=False, t0=now(), t1=1e9, t2=1e9); before, doc = firsts(), json.dumps({"doc": {"pad": os.urandom(100_000).hex()}})
        for at in range(22 * lab.count): lab.call(self.lot.choice(list(lab.process)), "POST", "/a/_bulk", "".join(f'{{"update":{{"_id":"none{at}.{i}"}}}}\n{doc}\n' for i in range(12)))
        padding.update(t1=now(), t2=now() + 3); end = now() + 45
        while now() < end and sum(first > before.get(folder, first) for folder, first in firsts().items()) < 3 * len(lab.process): time.sleep(1)
    @single
    def snapshot(self, v, everyone=0):
        """A node that is too far behind for the logs loses power at one step after another of installing a snapshot, alone or with all the others."""
        lab, lot, struck = self.lab, self.lot, []; lab.kill(v); self.outrun_logs()
        if everyone: self.everyone(); self.now["single"] = False
        for step in lot.sample(range(1, 7), 5):
            lab.disk[v].set(0, -step); self.restart(n for n in lab.nodes if n not in lab.process); end = now() + 20
            while now() < end and not lab.stopped(v): time.sleep(.02)
            if lab.stopped(v): struck.append(step)
            if lot.random() < .7: sh(f"dd if=/dev/zero of={lab.mem}/disk{v}/other count=1 conv=fsync", False)     # another file's sync makes the moves last
            missed = not lab.stopped(v); lab.power_off(*(lab.nodes if everyone else [v]))
            if missed: lab.wipe(v)
        self.now["remark"] = f"; struck at steps {struck}"; self.calm()
    @single
    def spill(self, v, fills=0):
        """Queries spill to a disk with little more room than spill_leaves_free, which something else then `fills`. It needs -Dcutline.spill_above=2mb."""
        lab, filler = self.lab, f"{self.lab.mem}/disk{v}/filler"; free = lambda: shutil.disk_usage(filler).free; os.mkdir(filler); self.now["also"] = "Q16"
        sh(f"fallocate -l {free() - (1 << 30) - (80 << 20)} {filler}/first"); end, least, outcomes = now() + 2 * self.seconds, free(), collections.Counter()
        def ask(keys):
            while now() < end:
                status, r = lab.sql(v, f"SELECT count(*), sum(i) FROM (SELECT DISTINCT x.i, x.pad || y.pad FROM big x JOIN big y ON x.k = y.k WHERE x.k < {keys}) d", 90, cache=False)
                right = [[keys * (BIG // KEYS) ** 2, BIG // KEYS * sum(i for i in range(BIG) if i % KEYS < keys)]]; named = "spill_leaves_free" in reason(r); outcomes[status, named] += 1
                if status == 200: self.fact("P1 Q16", numbers(r["rows"]) == right, f"{r['rows']} in place of {right}")
                elif not fills: self.fact("Q16", named or status == 429, f"{status} {reason(r)}")
                time.sleep(.5)
        askers = [spawn(ask, keys) for keys in (1, 8)]
        while now() < end:
            least = min(least, free()); time.sleep(.05)
            if fills and self.lot.random() < .02: fill_up(filler); least = min(least, free()); time.sleep(1); sh(f"rm {filler}/[0-9]*", False)
        for asker in askers: asker.join()
        if not fills: self.fact("Q16", least > 1 << 30 or any(named for _, named in outcomes) and least > 1000 << 20, f"only {least >> 20} MB were left")     # the shards write too
        self.now["remark"] = f"; {least >> 20} MB left at least; (status, named the setting): {dict(outcomes)}"; shutil.rmtree(filler)
    def births(self, v, wipes=0):
        """Indices are created, and written to at once through every node, while one node is in trouble. A second blow comes about when stalled groups are placed afresh."""
        lab, lot, clients = self.lab, self.lot, self.clients; self.everyone(); leader = lab.aim("assembler", lot); made, writing = {}, True
        def create(index, n): made[index] = lab.create(index, lab.count, FIELDS, n)[0]
        def write(n):
            c = Http(lab, n)
            while writing:
                for index in list(made): clients.write(c, index, f"w{clients.token()}", "index", {})
                time.sleep(.1)
        troubles = dict(hung=lambda: lab.disk[v].set(10 ** 9), slow_disk=lambda: lab.disk[v].set(2500), slow=lambda: lab.delay(v, lot.choice([1100, 2500])), loss=lambda: lab.split([v], lab.others(v), 50),
                        links=lambda: lab.split([v], lab.others(v, leader)), pause=lambda: lab.signal(v, "STOP"), power=lambda: lab.power_off(v))
        blows = dict(none=lambda: None, leader=lambda: lab.power_off(leader), split=lambda: lab.split([leader], lab.others(leader)), all=lambda: lab.power_off(*lab.nodes))
        trouble, blow = lot.choice(list(troubles)), "all" if wipes else lot.choice(list(blows)); threads = [spawn(write, n) for n in lab.nodes]; troubles[trouble]()
        for _ in range(4): index = f"young{clients.token()}"; made[index] = 0; threads.append(spawn(create, index, lot.choice(lab.others(v)))); time.sleep(lot.uniform(.2, 1.2))
        time.sleep(lot.uniform(11, 14)); lab.heal(); lab.signal(v, "CONT"); time.sleep(lot.uniform(0, 3)); blows[blow]()
        if wipes: lab.wipe(v)
        time.sleep(4); self.calm(); lab.green(); time.sleep(2); writing = False
        for thread in threads: thread.join()
        self.now["remark"] = f"; {trouble}, then {blow}; PUT said {list(made.values())}"
        for index, status in made.items():
            there = lab.call(0, "HEAD", f"/{index}")[0] != 404; self.fact("M1", there or status != 200 and not any(w.get("index") == index and "seq" in w for w in clients.record), f"{index} is gone")
            if there: clients.last_read(lot.choice(lab.nodes), index); lab.call(0, "DELETE", f"/{index}")
    def forgotten(self, v, how=0):
        """A node is away, dead (0) or cut off with its clients (1), and is forgotten as soon as that is allowed, while another pauses and then loses power. Then it returns with its disk, and all lose power."""
        lab, lot = self.lab, self.lot; self.everyone(); lab.split([v], lab.others(v)) if how else lab.power_off(v); time.sleep(60); end = now() + 120
        def listed(): status, rows = lab.call(lot.choice(lab.others(v)), "GET", "/_cat/nodes?format=json"); return status != 200 or any(r["name"] == f"n{v}" for r in rows)
        def forget(): return not lab.tool("admin", "forget-node", f"n{v}", "--http", lab.http(lot.choice(lab.others(v)))).returncode
        # Only a pause while replicas move: one that restarted would rightly wait for the absent node, and nothing could be rebuilt.
        struck = lot.choice(lab.others(v)); lab.signal(struck, "STOP"); time.sleep(lot.uniform(3, 6)); lab.signal(struck, "CONT")
        while not forget() and listed() and now() < end: time.sleep(.5)
        lab.power_off(struck); lab.start(struck); lab.listening(struck); self.fact("O6", not all(listed() for _ in range(5)), f"n{v} could not be forgotten, 3 minutes after it left")
        self.calm(); lab.listening(v); time.sleep(lot.uniform(0, 6)); lab.power_off(*lab.nodes); self.restart(lab.nodes)
    def tumult(self, v, old=0):
        """A storm, during which nodes are drained and numbers of replicas change, and one node loses its disk, or gets an `old` one."""
        lab, lot, raging = self.lab, random.Random(self.lot.random()), True
        def upkeep():
            while raging:
                n, draw = lot.choice(lab.nodes), lot.random()
                if draw < .5: lab.call(n, "PUT", f"/{lot.choice(['a', 'b', 'hot', 'log'])}/_settings", {"number_of_replicas": lot.randrange(2, lab.count)}, 3)
                else: lab.call(n, lot.choice(["PUT", "PUT", "DELETE"]), f"/_nodes/n{lot.choice(drained)}/_drain", timeout=3)
                time.sleep(1)
        drained = lot.sample(lab.nodes, max(1, lab.count - 3)); lab.keep_copy(v); thread = spawn(upkeep); self.storm(v)
        lab.power_off(*(lab.nodes if lot.random() < .5 else [v])); lab.put_copy_back(v) if old else lab.wipe(v); self.calm(); self.storm(v); raging = False; thread.join()
        for n in drained:
            for attempt in range(60):
                if lab.call(attempt % lab.count, "DELETE", f"/_nodes/n{n}/_drain", timeout=5)[0] == 200: break
                time.sleep(1)
    def grow(self, v):
        """One node becomes two and then three, and at each size some or all of them lose power. It needs --alone."""
        lab, lot = self.lab, self.lot; self.everyone()
        for size in (2, 3):
            lab.seeds = size; lab.power_off(*lab.process) if size == 2 or lot.random() < .5 else None; up = range(size)
            for _ in range(3):
                self.restart([n for n in up if n not in lab.process]); lab.listening(size - 1, 20); time.sleep(lot.uniform(0, 5)); lab.power_off(*lot.sample(up, lot.randint(1, size)))
            self.restart([n for n in up if n not in lab.process]); self.fact("O3", lab.green(120) is not None, f"not well as {size} nodes: {lab.trouble}"); time.sleep(lot.uniform(0, 5))
        self.calm()
    def upgrade(self, v, how=0):
        """All lose power and start on PRODUCT: as they were (0), with one lagging and another's disk lost (1), or halfway through a drain (2). They lose it again as they start. It needs --earlier."""
        lab = self.lab; self.everyone(); behind = self.lot.choice(lab.others(v))
        if how == 1: lab.split([behind], lab.others(behind)); time.sleep(7)
        if how == 2: lab.tool("admin", "drain", f"n{v}", "--http", lab.http(behind)); time.sleep(self.lot.uniform(.5, 3))
        lab.power_off(*lab.nodes); lab.heal(); lab.product = PRODUCT
        if how == 1: lab.wipe(v)
        self.restart(lab.nodes); time.sleep(self.lot.uniform(4, 14)); lab.power_off(*lab.nodes); self.restart(lab.nodes)
        if how == 2: lab.green(); lab.tool("admin", "undrain", f"n{v}", "--http", lab.http(behind))

    # Floods, from a process of their own
    def write_flood(self, v, times=4): self.flood("write", times)
    def mixed_flood(self, v, times=4): self.flood("mixed", times)           # each bulk begins with one document of another index
    def single_flood(self, v, times=4): self.flood("single", times)         # one document in each request, over thousands of connections
    def query_flood(self, v, times=4): self.flood("query", times)
    def cold(self, v, percent=40):
        """All nodes are restarted, and then get this share of the queries that they could answer before. Ten seconds later one is killed."""
        lab = self.lab; self.everyone(); hosts = [lab.ip(n) for n in lab.others(v)]
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            capacity = sum(ok for t0, t1, ok, _, _ in pool.submit(offer, "query", hosts, None, 25, "").result() if 15 <= t1 < 25) / 10
            self.kill_all(v); lab.green(); t = now(); running = pool.submit(offer, "query", hosts, capacity * percent / 100, 30, ""); time.sleep(10); lab.kill(v); time.sleep(5); lab.start(v); results = running.result()
        for promise, some in (("Q9", [r for r in results if r[1] < 10]), ("P6", [r for r in results if r[1] >= 10])):
            failed = [status for _, _, ok, status, _ in some if not ok]
            summary = f"{len(failed)} of {len(some)} queries failed {sorted(set(map(str, failed)))} at {percent}% of {capacity:.0f}/s, and the slowest took {max((t1 - t0 for t0, t1, *_ in some), default=0):.1f} s"
            self.now["remark"] = self.now.get("remark", "") + "; " + summary; self.fact(promise, not failed, summary, t)
    def flood(self, kind, times, rounds=3, known=0):
        lab = self.lab; self.everyone(); hosts = [lab.ip(n) for n in lab.nodes]
        if kind != "query": lab.create("flood", 6, {"k": "long", "pad": "keyword"}); lab.create("side", 1, {"k": "long"}); lab.green()
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            warm = pool.submit(offer, kind, hosts, None, 25, "warm").result(); capacity = max(known, sum(ok for t0, t1, ok, _, _ in warm if 15 <= t1 < 25) / 10); time.sleep(3)
            t = now(); results = pool.submit(offer, kind, hosts, capacity * times, 30, "flood").result()
        served = sum(ok for t0, t1, ok, _, _ in results if 15 <= t1 < 30) / 15; odd = [status for _, _, ok, status, _ in results if not ok and status != 429]; slow = percentile([t1 - t0 for t0, t1, *_ in results], .99)
        summary = f"capacity {capacity:.0f}/s, offered {len(results) / 30:.0f}/s, served {served:.0f}/s, p99 to an answer {slow:.1f} s, {len(odd)} of {len(results)} neither served nor refused {sorted(set(map(str, odd)))[:3]}"
        self.now["remark"] = "; " + summary; self.fact("P9", served >= .7 * capacity and slow <= 4 and not odd, summary, t)
        time.sleep(max(0, t + 41 - now())); inside = lambda kind, a, b: [r for r in self.clients.record if r["kind"] == kind and t + a < r["t0"] < t + b]
        light = [q for q in inside("query", 0, 30) if q.get("pulse")]; answered = [q for q in light if "cut" in q]; pulses = inside("pulse", 0, 30); saved = sum(not p["errors"] for p in pulses)
        self.fact("P9", len(answered) >= .9 * len(light), f"{len(answered)} of {len(light)} light queries were answered in the flood", t)
        self.fact("P9", all(q["age"] <= 5000 for q in answered), f"a cut of {max((q['age'] for q in answered), default=0)} ms in the flood", t)
        if kind == "query": self.fact("P9", saved >= .99 * len(pulses), f"{saved} of {len(pulses)} small bulks were saved in a flood of queries", t)
        for r in inside("query", 35, 40) + inside("pulse", 35, 40): self.fact("P9", not r.get("error") and not r.get("errors"), f"over 5 s after the flood: {r.get('error') or r.get('errors')}", r["t0"])
        lab.green()
        # Nodes get faster as they warm up, so the flood is also held against what they can do afterwards.
        with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool: later = pool.submit(offer, kind, hosts, None, 25, "later").result()
        after = sum(ok for t0, t1, ok, _, _ in later if 15 <= t1 < 25) / 10; self.now["remark"] += f"; capacity afterwards {after:.0f}/s"
        if kind != "query": self.find_flood(warm + results + later, t)
        if max(after, served) > 1.15 * capacity and rounds > 1: return self.flood(kind, times, rounds - 1, max(after, served))
        self.fact("P9", served >= .7 * after, f"served {served:.0f}/s, and the capacity afterwards was {after:.0f}/s", t)
    def find_flood(self, results, t):
        lab = self.lab; lab.green(); status, r = lab.sql(0, "SELECT _id FROM flood WHERE k = -1 UNION ALL SELECT _id FROM side", 120, freshness="latest"); there = {row[0] for row in r["rows"]}
        for *_, (id, status) in results:
            if 200 <= status < 500: self.fact("W1" if status < 300 else "W2", (id in there) == (status < 300), f"{id} of the flood got {status}, and is {'there' if id in there else 'missing'}", t)
        lab.call(0, "DELETE", "/flood"); lab.call(0, "DELETE", "/side")

def offer(kind, hosts, rate, seconds, tag):
    """A closed loop of 32 clients if rate is None, else an open one. For each request: start, end, whether it was served, status, (a document's id, its status)."""
    if kind == "single": return single_writes.offer([(host, PORT + 1) for host in hosts], rate, seconds, tag)    # with asyncio, the client itself fell 20 s behind
    bodies = ["".join(f'{{"index":{{"_id":"{i}"}}}}\n{{"k":{i},"pad":"{i:040d}"}}\n' for i in range(at, at + 500)).encode() for at in range(0, 50000, 500)]
    idle, results, began, ids = {host: [] for host in hosts}, [], time.monotonic(), itertools.count()
    async def exchange(host, path, body):
        r, w = idle[host].pop() if idle[host] else await asyncio.open_connection(host, PORT + 1)
        try:
            w.write(f"POST {path} HTTP/1.1\r\nHost: {host}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            head = (await r.readuntil(b"\r\n\r\n")).lower(); text = b""
            if b"content-length:" in head: text = await r.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            else:
                while size := int(await r.readline(), 16): text += (await r.readexactly(size + 2))[:-2]
                await r.readline()
        except BaseException: w.close(); raise
        w.close() if b"connection: close" in head else idle[host].append((r, w)); return int(head[9:12]), text
    async def one():
        at = next(ids); id, t0 = f"{tag}{at}", time.monotonic() - began; item = 0
        first = json.dumps({"index": {"_index": "side" if kind == "mixed" else "flood", "_id": id}}).encode() + b'\n{"k":-1}\n'
        request = ("/flood/_bulk", first + bodies[at % 100]) if kind != "query" else \
                  ("/_sql", json.dumps({"query": "SELECT count(*) FROM big x JOIN big y ON x.k = y.k AND x.i < y.i WHERE x.k < 20", "cache": False}).encode())
        try: status, text = await asyncio.wait_for(exchange(hosts[at % len(hosts)], *request), 10); item = status
        except (OSError, ValueError, asyncio.TimeoutError, asyncio.IncompleteReadError) as e: status, text = type(e).__name__, b""
        ok = status == 200 and (b'"errors":false' in text[:60] if kind != "query" else b"[[%d]]" % (20 * 400 * 399 // 2) in text)
        if status == 200 and not ok and kind != "query": statuses = [i["index"]["status"] for i in json.loads(text)["items"]]; item, status = statuses[0], max(statuses)
        results.append((t0, time.monotonic() - began, ok, status, (id, item)))
    async def loop():
        while time.monotonic() < began + seconds: await one()
    async def main():
        if not rate: return await asyncio.gather(*(loop() for _ in range(32)))
        tasks = []
        while time.monotonic() < began + seconds:
            while len(tasks) < rate * (time.monotonic() - began): tasks.append(asyncio.create_task(one()))
            await asyncio.sleep(.005)
        await asyncio.gather(*tasks)
    asyncio.run(main()); return results
