"""A node is started by hand from a shell, with the arguments that `cluster` gives it. `cluster stop` ends the shell, and leaves the node.

With the argument `control` the shell becomes the node.
"""
import sys
from lib import *

with Cluster(1, "512m") as c:
    words = open(f"/proc/{c.nodes[0]['pid']}/cmdline").read().split("\0")
    c.cmd("stop")
    command = f"{PRODUCT}/bin/cutline " + " ".join(words[words.index("node"):])
    shell = subprocess.Popen(["sh", "-c", "exec " + command if "control" in sys.argv else command + "; exit"], env=dict(c.env, CUTLINE_HEAP="512m"),
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    while c.call(0, "GET", "/")[0] != 200: time.sleep(.2)
    c.cmd("stop")
    time.sleep(2)
    serves = c.call(0, "GET", "/")[0] == 200
    if serves: os.killpg(shell.pid, signal.SIGKILL)
if serves and shell.poll() == -signal.SIGTERM:
    print("BUG: cluster stop ended the shell, said that all had stopped, and left the node serving"); sys.exit(1)
print("ok")
