"""Helpers for the reproductions. Standard library only. PRODUCT is a built checkout, SCRATCH a folder, PORT a base port."""
import http.client, json, os, shutil, signal, socket, struct, subprocess, threading, time

PRODUCT, SCRATCH, PORT = os.environ["PRODUCT"], os.environ.get("SCRATCH", "/tmp"), int(os.environ.get("PORT", 12000))
T0 = time.time()

def say(*words):
    print(f"{time.time() - T0:7.1f}s", *words, flush=True)

def spawn(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True); t.start(); return t

class Cluster:
    def __init__(self, nodes=3, heap="1g", opts="", flags=()):
        self.dir = f"{SCRATCH}/cluster-{PORT}"
        self.env = dict(os.environ, CUTLINE_JAVA_OPTS=opts + " " + os.environ.get("CUTLINE_JAVA_OPTS", ""))
        self.args = ("--nodes", nodes, "--base-port", PORT, "--heap", heap, *flags)
    def __enter__(self):
        shutil.rmtree(self.dir, ignore_errors=True); self.cmd("start", *self.args); return self
    def __exit__(self, *_):
        for n in range(len(self.nodes)):
            if self.alive(n): self.signal(n, "KILL")
        time.sleep(1)
        for n in self.nodes: shutil.rmtree(n["data"], ignore_errors=True)
    def cmd(self, verb, *args):
        subprocess.run([f"{PRODUCT}/bin/cutline", "cluster", verb, "--dir", self.dir, *map(str, args)], env=self.env, check=True, stdout=subprocess.DEVNULL)
        self.nodes = json.load(open(f"{self.dir}/cluster.json"))["nodes"]
    def alive(self, n):
        """A dead node's pid may have passed to somebody else's process or thread. One that is dying has no command line."""
        try:
            status, command = (open(f"/proc/{self.nodes[n]['pid']}/{name}", errors="replace").read() for name in ("status", "cmdline"))
            return "zombie" not in status and (not command or os.path.basename(self.nodes[n]["data"]) in command and os.path.basename(self.dir) in command)
        except OSError: return False
    def signal(self, n, name):
        os.kill(self.nodes[n]["pid"], getattr(signal, "SIG" + name))
    def stop(self, n, name="KILL"):
        self.signal(n, name)
        while self.alive(n): time.sleep(.05)
        time.sleep(.5)
    def start(self, n):
        self.cmd("start-node", self.nodes[n]["name"])
    def call(self, n, method, path, body=None, timeout=90):
        """(status, JSON or text); status 0 is no answer."""
        c = http.client.HTTPConnection(self.nodes[n]["http"], timeout=timeout)
        try:
            c.request(method, path, json.dumps(body) if isinstance(body, dict) else body, {"Content-Type": "application/json"})
            r = c.getresponse(); text = r.read().decode()
            try: return r.status, json.loads(text)
            except ValueError: return r.status, text
        except (OSError, http.client.HTTPException) as e: return 0, repr(e)
        finally: c.close()
    def sql(self, n, query, timeout=90, **more):
        return self.call(n, "POST", "/_sql", {"query": query, **more}, timeout)
    def create(self, name, shards, fields, replicas=2, n=0):
        r = self.call(n, "PUT", "/" + name, {"settings": {"number_of_shards": shards, "number_of_replicas": replicas},
                                            "mappings": {"properties": {k: {"type": v} for k, v in fields.items()}}})
        assert r[0] == 200, r
    def bulk(self, n, index, docs, timeout=90):
        return self.call(n, "POST", f"/{index}/_bulk", "".join(f'{{"index":{{"_id":"{i}"}}}}\n{json.dumps(d)}\n' for i, d in docs), timeout)
    def load(self, index, count, doc, batch=5000):
        for start in range(0, count, batch):
            while True:
                s, r = self.bulk(start // batch % len(self.nodes), index, [(i, doc(i)) for i in range(start, min(count, start + batch))])
                if s == 200 and not r["errors"]: break
                time.sleep(.3)
        self.call(0, "POST", "/_refresh")
    def green(self, n=0, limit=240):
        began = time.time()
        while time.time() - began < limit:
            s, r = self.call(n, "GET", "/_cluster/health?wait_for_status=green&timeout=5s")
            if s == 200 and r["status"] == "green": return round(time.time() - began, 1)
            time.sleep(.3)
        raise SystemExit(f"not green after {limit} s: {r}")
    def metric(self, n, name):
        s, text = self.call(n, "GET", "/metrics", timeout=10)
        return sum(float(l.split()[-1]) for l in str(text).splitlines() if l.startswith(name)) if s == 200 else None
    def socket(self, n, port="http"):
        host, p = self.nodes[n][port].split(":"); return socket.create_connection((host, int(p)))

def brief(reply, width=220):
    s, r = reply
    if isinstance(r, dict) and "rows" in r and r["cut"]: return f"{s} rows={str(r['rows'])[:width]} cut={r['cut']['id']} age_ms={r['cut']['age_ms']}"
    return f"{s} {json.dumps(r)[:width]}"

class Pg:
    """The PostgreSQL protocol, as little as is needed."""
    def __init__(self, cluster, n):
        self.s = cluster.socket(n, "sql"); self.f = self.s.makefile("rb")
        body = struct.pack("!I", 196608) + b"user\0cutline\0database\0cutline\0\0"
        self.s.sendall(struct.pack("!I", len(body) + 4) + body); self.read()
    def send(self, tag, body=b""):
        self.s.sendall(tag + struct.pack("!I", len(body) + 4) + body)
    def read(self):
        rows, error = [], None
        while True:
            head = self.f.read(5)
            if len(head) < 5: return "ERROR the connection closed"
            body = self.f.read(struct.unpack("!I", head[1:])[0] - 4)
            if head[:1] == b"Z": return error or rows
            if head[:1] == b"E": error = "ERROR " + " ".join(p[1:].decode() for p in body.split(b"\0") if p[:1] in (b"C", b"M"))
            if head[:1] == b"D":
                row, at = [], 2
                while at < len(body):
                    size = struct.unpack("!i", body[at:at + 4])[0]; at += 4
                    row.append(None if size < 0 else body[at:at + size].decode()); at += max(size, 0)
                rows.append(row)
    def query(self, sql):
        self.send(b"Q", sql.encode() + b"\0"); return self.read()
    def first_page(self, sql, rows=100):
        """What JDBC does for setFetchSize(rows): the portal stays open."""
        self.query("BEGIN")
        self.send(b"P", b"\0" + sql.encode() + b"\0\0\0"); self.send(b"B", b"p\0\0" + b"\0" * 6)
        self.send(b"E", b"p\0" + struct.pack("!I", rows)); self.send(b"S"); return self.read()

# Without this, `from lib import *` would also give the modules beside this one, over functions of the same name.
__all__ = [name for name in dir() if not name.startswith("_")]
