"""A damaged file is found by its checksum, and an only replica that is damaged leaves its index red until an operator accepts the loss
(docs/operating/operations.md, journal/placement.md). But one flipped byte early in the newest log file of a lone replica makes the node delete every
later entry, sound and synced as they are: the acknowledged documents are gone, health is green, and their sequence numbers are given out again.
With `mark` the entry is zeroed to the end of its sector, as by a tear, and the commit mark is damaged too."""
import glob, sys
from lib import *

with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"}, replicas=0); c.green()
    acknowledged = {i: r[1]["_seq_no"] for i in range(200) if (r := c.call(0, "PUT", f"/t/_doc/{i}", {"k": i, "mark": f"document-{i}-"}))[0] == 201}
    time.sleep(1); c.stop(0)
    logs = [f for f in glob.glob(c.nodes[0]["data"] + "/groups/**/log_inprogress_*", recursive=True) if b"document-10-" in open(f, "rb").read()]
    if len(acknowledged) != 200 or len(logs) != 1: print("could not stage:", len(acknowledged), logs); sys.exit(2)
    with open(logs[0], "r+b") as f:
        f.seek(f.read().index(b"document-10-")); f.write(bytes(1024) if "mark" in sys.argv else b"D")
    for mark in glob.glob(logs[0].split("/log/")[0] + "/log/committed") if "mark" in sys.argv else []:
        with open(mark, "r+b") as f: f.write(b"damaged!")
    c.start(0)
    health = c.call(0, "GET", "/_cluster/health?wait_for_status=green&timeout=20s")[1]
    say("health:", health.get("status"), health.get("problems"))
    if health.get("status") != "green": print("ok"); sys.exit(0)
    gone = [i for i in acknowledged if c.call(0, "GET", f"/t/_doc/{i}")[0] == 404]
    say(f"{len(gone)} of 200 acknowledged documents are answered with 404; _count:", brief(c.call(0, "GET", "/t/_count")))
    kept = any(b"document-199-" in open(f, "rb").read() for f in glob.glob(c.nodes[0]["data"] + "/**", recursive=True) if os.path.isfile(f))
    say("the last document is still somewhere in the data folder:", kept)
    say("SQL:", brief(c.sql(0, "SELECT count(*) FROM t")))
    say("a new write:", brief(c.call(0, "PUT", "/t/_doc/new", {"k": -1})), "and the last acknowledged number was", acknowledged[199])
    if not gone: print("could not stage: a checkpoint had the documents" if kept else "ok"); sys.exit(2 if kept else 0)
print(f"BUG: one damaged byte silently deleted {len(gone)} acknowledged documents, and health is green"); sys.exit(1)
