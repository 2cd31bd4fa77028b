"""docs/operating/operations.md allows 3,000 shard replicas on a node, and an index may give each shard a group. But each group has threads of its own,
so such an index takes over 10,000 and can starve a small node. This makes a small one, and works out what the largest that the node accepts would take."""
import re, sys
from lib import *

GROUPS, ALLOWED, MOST_THREADS = 100, 3000, 4096
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    threads = lambda: len(os.listdir(f"/proc/{c.nodes[0]['pid']}/task"))
    c.create("warm", 8, {"n": "long"}, replicas=0); c.load("warm", 1000, lambda i: {"n": i}); before = threads()
    made = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": GROUPS, "number_of_groups": GROUPS, "number_of_replicas": 0}}, timeout=150)
    if made[0] != 200: print("could not stage:", brief(made)); sys.exit(2)
    c.green(); c.load("t", 1000, lambda i: {"n": i}); each = (threads() - before) / GROUPS
    def ask(groups): return c.call(0, "PUT", "/large", {"settings": {"number_of_shards": groups, "number_of_groups": groups, "number_of_replicas": 0}}, timeout=10)
    # One group more than the threads allow for. Any other answer than a refusal that names the limit counts as accepting.
    status, reply = ask(min(int(MOST_THREADS / max(each, 1)) + 1, ALLOWED - 8) - GROUPS)
    if status == 400 and (named := re.search(r"can run (\d+)", str(reply))): ALLOWED = int(named[1]); say(brief((status, reply), 300))
say(f"{before} threads before, and {each:.1f} more for each group")
many = each * ALLOWED > MOST_THREADS
print(f"BUG: the {ALLOWED} groups that a node accepts would at this rate take {each * ALLOWED:.0f} threads" if many else "ok"); sys.exit(many)
