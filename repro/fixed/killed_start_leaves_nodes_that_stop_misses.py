"""`cluster start` is killed after it has launched a node, and before it has written cluster.json.

`cluster stop` then says "stopped" and leaves that node running, and `cluster start` fails for its ports. With the argument
`control` the command is killed once it has written the file.
"""
import sys
from lib import *

control = "control" in sys.argv

def running(c):
    """The processes whose data folder is this cluster's."""
    def is_node(pid):
        try: return f"--data={c.dir}/" in open(f"/proc/{pid}/cmdline", errors="replace").read()
        except OSError: return False
    return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_node(pid)]

with Cluster(3, "512m") as c:
    c.cmd("stop")
    layout = open(f"{c.dir}/cluster.json").read()
    log = open(f"{c.dir}/n1.log"); log.read()
    start = subprocess.Popen([f"{PRODUCT}/bin/cutline", "cluster", "start", "--dir", c.dir], env=c.env)
    while open(f"{c.dir}/cluster.json").read() == layout if control else not log.read(): time.sleep(.001)
    start.terminate(); start.wait()
    time.sleep(8)
    c.cmd("stop")
    left = running(c)
    for pid in left: os.kill(pid, signal.SIGKILL)
if left:
    print(f"BUG: cluster stop exited with 0, and left {len(left)} of the nodes running"); sys.exit(1)
print("ok")
