"""docs/operating/operations.md: a backup keeps ids, whole sources, mappings and settings, and is the only way from one format to the next. But one
document of 27 KB that the index accepted, whose keys collide in the tool's JSON parser, makes every backup of that index fail, and of all
that are named with it. So does an index whose name is long but legal."""
import itertools, sys
from lib import *

bugs = []
with Cluster(1, "512m") as c:
    colliding = {"".join(parts): 1 for parts in itertools.product(["Aa", "B@"], repeat=10)}
    for number, (name, index, doc) in enumerate((("keys that collide", "t", colliding), ("a name of 250 bytes", "n" * 250, {"k": 1}))):
        made = c.call(0, "PUT", "/" + index, {"mappings": {"properties": {"k": {"type": "long"}}}})[0] == 200
        if not made or c.call(0, "PUT", f"/{index}/_doc/1", doc)[0] != 201: say("fine", name, "| refused"); continue
        r = subprocess.run([f"{PRODUCT}/bin/cutline", "backup", f"{c.dir}/backup-{number}", index, "--http", c.nodes[0]["http"], "--sql", c.nodes[0]["sql"]],
                           capture_output=True, text=True)
        say("BAD " if r.returncode else "fine", name, "|", r.returncode, r.stderr[:50], "...", r.stderr.strip()[-40:])
        if r.returncode: bugs.append(name)
print("BUG: no backup can be made with " + ", or with ".join(bugs) if bugs else "ok"); sys.exit(1 if bugs else 0)
