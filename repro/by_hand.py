"""Nodes that are not started by `cutline cluster`."""
from lib import *

class Nodes(Cluster):
    """Nodes started one by one with `cutline node`, as on real machines. Slot i has the ports PORT+3i to PORT+3i+2."""
    def __init__(self, seeds, heap="400m"):
        self.dir, self.seeds, self.nodes = f"{SCRATCH}/cluster-{PORT}", seeds, []
        self.env = dict(os.environ, CUTLINE_HEAP=heap)
    def __enter__(self):
        shutil.rmtree(self.dir, ignore_errors=True); os.makedirs(self.dir); return self
    def launch(self, name, folder=None, slot=None, flags=()):
        slot = len(self.nodes) if slot is None else slot; port, data = PORT + 3 * slot, f"{self.dir}/{folder or name}"
        process = subprocess.Popen([f"{PRODUCT}/bin/cutline", "node", f"--name={name}", f"--data={data}", f"--sql-port={port}", f"--http-port={port + 1}",
                                    f"--transport-port={port + 2}", "--seeds=" + ",".join(f"127.0.0.1:{PORT + 3 * s + 2}" for s in self.seeds), *flags],
                                   env=self.env, stdout=open(f"{data}.log", "a"), stderr=subprocess.STDOUT)
        self.nodes[slot:slot + 1] = [{"name": name, "pid": process.pid, "sql": f"127.0.0.1:{port}", "http": f"127.0.0.1:{port + 1}", "data": data}]
        return slot
    def listening(self, *slots):
        for n in slots:
            while self.call(n, "GET", "/", timeout=5)[0] != 200:
                if not self.alive(n): print(f"could not stage: {self.nodes[n]['name']} ended"); raise SystemExit(2)
                time.sleep(.2)
    def found(self):
        self.listening(*range(len(self.nodes)))
        assert self.call(0, "POST", "/_cluster/_init?timeout=60s")[0] == 200
        while self.call(0, "GET", "/_cluster/health")[1].get("number_of_nodes") != len(self.nodes): time.sleep(.3)
        self.green()
