"""A user who is deleted keeps no rights. But a node that is cut off from the metadata went by the users that it last heard of, for as long as it
was cut off. SQL there soon stops. Reading and writing documents never did, and what the deleted user wrote stayed when the node was back.

The index has no replicas, so its node goes on serving it. The deletion must then be either in force there, or answered with a 503 that names the node.
With `replicated`, the deletion must be acknowledged, and the node must refuse the user whatever it is asked.
With `unacknowledged`, the user must lose the unreplicated index even though the answer was 503."""
import base64, ssl, sys
from lib.links import *

keys = f"{SCRATCH}/keys-{PORT}"; shutil.rmtree(keys, ignore_errors=True); os.environ["CUTLINE_PASSWORD"] = "the admin's password"
subprocess.run([f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost,127.0.0.1"], check=True, stdout=subprocess.DEVNULL)
os.environ["CUTLINE_SECURITY"] = keys + "/localhost"
ADMIN, ANA = "admin:" + os.environ["CUTLINE_PASSWORD"], "ana:ana's password"

class Secured(Cluster):
    def call(self, n, method, path, body=None, timeout=30, login=ADMIN):
        c = http.client.HTTPSConnection(self.nodes[n]["http"], timeout=timeout, context=ssl.create_default_context(cafile=keys + "/ca.pem"))
        try:
            c.request(method, path, body and json.dumps(body), {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(login.encode()).decode()})
            r = c.getresponse(); return r.status, json.loads(r.read())
        except (OSError, ValueError, http.client.HTTPException) as e: return 0, repr(e)
        finally: c.close()

links, REPLICATED = Links(3), "replicated" in sys.argv
def end(verdict, status): shutil.rmtree(keys); print(verdict); sys.exit(status)

with Secured(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=2 if REPLICATED else 0); c.green(); c.call(0, "PUT", "/t/_doc/secret", {"k": 1})
    c.call(0, "PUT", "/_security/user/ana", {"password": ANA[4:], "rights": {"t": "write"}})
    away = int(c.call(0, "GET", "/_cat/shards?format=json")[1][0]["node"][1:]); rest = [n for n in range(3) if n != away]
    if c.call(away, "GET", "/t/_doc/secret", login=ANA)[0] != 200: end("could not stage: the user cannot read", 2)
    links.split([away], rest); time.sleep(5)
    deleted = c.call(rest[0], "DELETE", "/_security/user/ana", timeout=90); say("DELETE of the user:", brief(deleted))
    warned = deleted[0] == 503 and f"every node but [n{away}]" in deleted[1]["error"]["reason"]
    if deleted[0] != 200 and not warned: end("could not stage: the deletion failed for another reason", 2)
    if REPLICATED and warned: end("BUG: one node of three, which is no majority, keeps a deletion from being acknowledged", 1)
    if c.call(rest[0], "GET", "/t/_mapping", login=ANA)[0] != 401: end("BUG: the deletion does not hold on the node that took it", 1)

    asked = [("GET", "/t/_doc/secret", None), ("PUT", "/t/_doc/secret", {"k": 2}), ("GET", "/t/_mapping", None), ("POST", "/_sql", {"query": "SELECT 1"})]
    for pause in (0, 30) if not warned else (15,) if "unacknowledged" in sys.argv else ():
        time.sleep(pause)
        served = [f"{method} {path}" for method, path, body in asked if c.call(away, method, path, body, login=ANA)[0] // 100 == 2]
        if served: end(f"BUG: {pause} s after a deletion that was answered with {deleted[0]}, a cut-off node served {served}", 1)

    links.heal(); c.green(rest[0]); until = time.time() + 60
    while c.call(away, "GET", "/t/_doc/secret", login=ANA)[0] != 401:
        if time.time() > until: end("BUG: the node is back, and does not refuse the user's password", 1)
        time.sleep(.5)
    end("ok", 0)
