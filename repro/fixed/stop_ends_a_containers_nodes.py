"""`cluster stop` on a stopped cluster ends the nodes of another, which has the same path in a container.

The container is a mount, network and pid namespace, so this needs root. With the argument `control` it uses another path.
"""
import sys
from lib import *

with Cluster(1, "512m") as c:
    c.cmd("stop")
    folder = c.dir + "/other" * ("control" in sys.argv)
    inside = f"""mount -t tmpfs none {c.dir} && ip link set lo up && {PRODUCT}/bin/cutline cluster start --dir {folder} --nodes 1 --base-port {PORT} --heap 512m >&2 &&
                 echo started && read go && {PRODUCT}/bin/cutline cluster status --dir {folder} >&2"""
    container = subprocess.Popen(["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", inside],
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not container.stdout.readline():
        print("could not stage: no cluster started in the container"); sys.exit(2)
    adopted = subprocess.run([f"{PRODUCT}/bin/cutline", "cluster", "status", "--dir", c.dir]).returncode == 0
    c.cmd("stop")
    container.communicate("go\n")
if adopted or container.returncode:
    print(f"BUG: status took the container's node for its own: {adopted}; stop ended it: {container.returncode != 0}"); sys.exit(1)
print("ok")
