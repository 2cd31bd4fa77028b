"""`cluster stop` ends nodes of another cluster, because they were started under the same path.

A running cluster's folder is renamed, and a new cluster, on other ports, is made under the old name. That one is stopped, and then
stopped again. With the argument `control` the new cluster gets a name of its own.
"""
import sys
from lib import *

def cluster(verb, folder, *args):
    return subprocess.run([f"{PRODUCT}/bin/cutline", "cluster", verb, "--dir", folder, *map(str, args)], stdout=subprocess.DEVNULL).returncode

with Cluster(1, "512m") as c:
    renamed, new = c.dir + "-old", c.dir + "-new" * ("control" in sys.argv)
    shutil.rmtree(renamed, ignore_errors=True); os.rename(c.dir, renamed)
    if cluster("start", new, "--nodes", 1, "--base-port", PORT + 10, "--heap", "512m") or cluster("stop", new) or not c.alive(0):
        print("could not stage: the new cluster did not start and stop beside the old"); sys.exit(2)
    adopted = cluster("status", new) == 0
    cluster("stop", new)
    ended = not c.alive(0)
for folder in (renamed, new): shutil.rmtree(folder, ignore_errors=True)
if adopted or ended:
    print(f"BUG: status took the other cluster's node for its own: {adopted}; stop ended it: {ended}"); sys.exit(1)
print("ok")
