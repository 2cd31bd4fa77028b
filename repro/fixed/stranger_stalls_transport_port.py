"""docs/operating/security.md says that a port has 8,192 connections, and promise 4 that answers are fresh. But the transport port takes any number from
strangers, on the thread that also carries the node's control messages. Unfinished TLS handshakes, 32 KB each, use up the node's native
buffers, and cuts stop for many seconds at a time. It depends on how fast connections can be made. Needs a limit of 20,000 open files."""
import base64, resource, ssl, sys
from lib import *

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if most < 20_000: print("could not stage: too few open files allowed"); sys.exit(2)
resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, most))
keys, PASSWORD, SECONDS = f"{SCRATCH}/keys-{PORT}", "first password", 30
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run([f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL)
tls = ssl.create_default_context(cafile=f"{keys}/ca.pem")
UNFINISHED = b"\x16\x03\x01\x40\x00\x01" + (32700).to_bytes(3, "big") + b"\x03\x03" + b"\0" * 16378 + b"\x16\x03\x03\x40\x00" + b"\0" * 16000

def call(method, path, body):
    try:
        h.request(method, path, json.dumps(body), {"Authorization": "Basic " + base64.b64encode(f"admin:{PASSWORD}".encode()).decode()})
        r = h.getresponse(); return r.status, json.loads(r.read())
    except (OSError, http.client.HTTPException) as e: h.close(); return 0, repr(e)

def stranger(source, port):
    held, began = [], time.time()
    while time.time() - began < SECONDS:
        s = socket.socket(); s.settimeout(2)
        try: s.bind((source, 0)); s.connect(("127.0.0.1", port)); s.sendall(UNFINISHED); held.append(s)
        except OSError: s.close(); time.sleep(.01)
        if len(held) > 15_000: held.pop(0).close()
    os._exit(0)

with Cluster(1, "512m") as c:
    h = http.client.HTTPSConnection(c.nodes[0]["http"], context=tls, timeout=20)
    if call("PUT", "/t", {"settings": {"number_of_replicas": 0}})[0] != 200: print("could not stage"); sys.exit(2)
    strangers = [os.fork() or stranger(source, int(c.nodes[0]["transport"].split(":")[1])) for source in ("127.0.0.2", "127.0.0.3")]
    began, worst = time.time(), 0
    while time.time() - began < SECONDS and c.alive(0):
        time.sleep(2); files = len(os.listdir(f"/proc/{c.nodes[0]['pid']}/fd")); r = call("POST", "/_sql", {"query": "SELECT count(*) FROM t"})
        say(files, "open files;", brief(r, 100)); worst = max(worst, r[1]["cut"]["age_ms"] if r[0] == 200 else float("inf"))
    for pid in strangers: os.waitpid(pid, 0)
    broken = worst > 5000 or not c.alive(0)
shutil.rmtree(keys, ignore_errors=True)
print(f"BUG: with no certificate, strangers made a secured node's cut {worst} ms old" if broken else "ok"); sys.exit(1 if broken else 0)
