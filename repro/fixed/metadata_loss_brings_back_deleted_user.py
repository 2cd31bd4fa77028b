"""A user is deleted while one node is down, and that is acknowledged. Then the other two nodes are lost,
the third returns, and the operator runs accept-metadata-loss. The deleted user can log in and write again, and nothing says so.

With `control`, the third node is up during the changes."""
import base64, ssl, sys
from lib import *

keys = f"{SCRATCH}/keys-{PORT}"; shutil.rmtree(keys, ignore_errors=True); os.environ["CUTLINE_PASSWORD"] = "the admin's password"
subprocess.run([f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL)
os.environ["CUTLINE_SECURITY"] = keys + "/localhost"
ADMIN, ANA, CONTROL = "admin:" + os.environ["CUTLINE_PASSWORD"], "ana:ana's password", "control" in sys.argv

class Secured(Cluster):
    def call(self, n, method, path, body=None, timeout=60, login=ADMIN):
        c = http.client.HTTPSConnection(self.nodes[n]["http"], timeout=timeout, context=ssl.create_default_context(cafile=keys + "/ca.pem"))
        try:
            c.request(method, path, body and json.dumps(body), {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(login.encode()).decode()})
            r = c.getresponse(); return r.status, json.loads(r.read())
        except (OSError, ValueError, http.client.HTTPException) as e: return 0, repr(e)
        finally: c.close()

def end(verdict, status): shutil.rmtree(keys); print(verdict); sys.exit(status)
def must(what, reply):
    say(what, brief(reply))
    if reply[0] // 100 != 2: end(f"could not stage: {what}", 2)

with Secured(3, "512m") as c:
    c.create("t", 1, {"k": "long"}); c.green()
    must("make ana", c.call(0, "PUT", "/_security/user/ana", {"password": ANA[4:], "rights": {"t": "write"}})); time.sleep(2)
    if not CONTROL: c.stop(2)
    must("delete ana", c.call(0, "DELETE", "/_security/user/ana")); time.sleep(2)
    c.stop(0); c.stop(1)
    if not CONTROL: c.start(2)
    time.sleep(5)
    # The two overrides have two minutes between them. The first waits out the 60 s lease.
    began = time.time()
    must("accept-metadata-loss", c.call(2, "POST", "/_cluster/_accept_metadata_loss", timeout=120))
    left = 120 - (time.time() - began)
    time.sleep(5)
    must("accept-data-loss", c.call(2, "POST", "/t/_accept_data_loss", timeout=min(60, left)))
    wrote = c.call(2, "PUT", "/t/_doc/1", {"k": 1}, login=ANA); say("ana writes:", brief(wrote))
    if wrote[0] != 401: end(f"BUG: a user whose deletion was acknowledged gets {wrote[0]} for a write", 1)
    end("ok", 0)
