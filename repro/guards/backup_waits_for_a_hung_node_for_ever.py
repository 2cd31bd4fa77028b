"""The node that a backup talks to hangs while the rows come. The command neither fails nor says anything.

With the argument `control` the node is killed instead.
"""
import glob, sys
from lib import *

PATIENCE = int(os.environ.get("PATIENCE", 240))

with Cluster(1, "1g") as c:
    c.create("rows", 2, {"n": "long"}, replicas=0)
    c.load("rows", 200_000, lambda i: {"n": i, "pad": os.urandom(150).hex()})
    backup = subprocess.Popen([f"{PRODUCT}/bin/cutline", "backup", f"{c.dir}/backup", "rows", "--http", c.nodes[0]["http"]])
    while not glob.glob(f"{c.dir}/backup.unfinished-*/*.gz") and backup.poll() is None: time.sleep(.01)
    c.signal(0, "KILL" if "control" in sys.argv else "STOP")
    try: code = backup.wait(PATIENCE)
    except subprocess.TimeoutExpired:
        backup.kill(); print(f"BUG: backup still waits, {PATIENCE} s after its node hung"); sys.exit(1)
if code == 0:
    print("could not stage: the backup had ended"); sys.exit(2)
print("ok")
