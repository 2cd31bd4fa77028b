"""docs/operating/security.md says that a stranger can hold a connection for 60 s, and that wrong passwords get one core at most; promise 9, that no node
exits. But requests that wait on a connection are counted as 512 bytes each whatever their headers, which take some 300 KB of heap once parsed.
So a few dozen connections that pipeline requests with a wrong password end a secured node with OutOfMemoryError."""
import base64, ssl, sys
from lib import *

HEAP, CONNECTIONS = os.environ.get("HEAP", "1g"), int(os.environ.get("CONNECTIONS", 100))
keys, PASSWORD = f"{SCRATCH}/keys-{PORT}", "first password"
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run([f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL)
tls = ssl.create_default_context(cafile=f"{keys}/ca.pem")
basic = lambda login: "Basic " + base64.b64encode(login.encode()).decode()
request = f"GET / HTTP/1.1\r\nAuthorization: {basic('nobody:wrong password')}\r\n".encode() + b"a:b\r\n" * 2600 + b"\r\n"

def admin():
    h = http.client.HTTPSConnection(c.nodes[0]["http"], context=tls, timeout=60)
    try: h.request("GET", "/", headers={"Authorization": basic("admin:" + PASSWORD)}); return h.getresponse().status
    except (OSError, http.client.HTTPException) as e: return repr(e)

def stranger(s):
    try: s.sendall(request * 120)
    except OSError: pass

with Cluster(1, HEAP) as c:
    if admin() != 200: print("could not stage"); sys.exit(2)
    sockets = [tls.wrap_socket(c.socket(0), server_hostname="localhost") for _ in range(CONNECTIONS)]
    say(f"{CONNECTIONS} connections without a password each send 120 requests of {len(request)} bytes")
    for s in sockets: spawn(stranger, s)
    began = time.time()
    while c.alive(0) and time.time() - began < 45: time.sleep(.2)
    alive = c.alive(0)
    say("the node runs:", alive, "| the admin gets", admin(), "|", open(f"{c.dir}/n0.log").read().splitlines()[-1][:200])
shutil.rmtree(keys, ignore_errors=True)
print("ok" if alive else "BUG: a client with no password ended a secured node"); sys.exit(0 if alive else 1)
