"""docs/operating/operations.md: run accept-data-loss "yourself whenever you have put such a disk back. On an intact index it drops nothing".
Run as soon as the restarted node listens, it takes replicas that are whole but still opening for lost, replaces their groups with
empty ones, and the node deletes them. Every document is on the disk when the command is given. It is a race, so the index has many groups
to open, and the node is restarted up to five times."""
import sys
from lib import *

with Cluster(3, "512m") as c:
    created = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": 96, "number_of_groups": 96, "number_of_replicas": 0}, "mappings": {"properties": {"k": {"type": "long"}}}})
    if created[0] != 200: print("could not stage:", brief(created)); sys.exit(2)
    c.green(); c.load("t", 30000, lambda i: {"k": i})
    before = c.call(0, "GET", "/t/_count")[1]["count"]
    victim = 2
    for _ in range(5):
        c.stop(victim, "TERM"); c.start(victim)
        while next(n for n in c.call(0, "GET", "/_cat/nodes?format=json")[1] if n["name"] == f"n{victim}")["state"] != "up": time.sleep(.05)
        say(f"n{victim} is back on its own disk, and _cat/nodes shows it as up")
        reply = c.call(0, "POST", "/t/_accept_data_loss"); say("accept-data-loss:", brief(reply))
        c.green(); after = c.call(0, "GET", "/t/_count")[1]["count"]; say(f"{before} documents before, {after} after")
        if after != before: print(f"BUG: {before - after} of {before} documents were deleted from an intact index whose nodes were all up"); sys.exit(1)
    print("ok")
