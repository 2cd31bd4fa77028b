"""A node whose syncs hang stops a little more than 15 s after SIGTERM (O1). With the argument `control` its disk is sound. Needs root: see promise_lab.py."""
import itertools
from lib.promise_lab import *

def write():
    for i in itertools.count(): lab.call(0, "PUT", f"/t/_doc/{i}", {"k": i}, 3); time.sleep(.05)

enter()
lab = Lab(3, "600m", "-Dcutline.cores=2", name="sigterm"); lab.found()
lab.create("t", 3, {"k": "long"}, number_of_replicas=2); lab.green(); spawn(write)
if "control" not in sys.argv: lab.disk[2].set(10 ** 7)
time.sleep(5)
began = now(); lab.signal(2, "TERM"); lab.process[2].wait(60); took = now() - began
say(f"stopped after {took:.1f} s")
print("ok" if took <= 15 else f"BUG: the node stopped {took:.1f} s after SIGTERM", flush=True); os._exit(int(took > 15))
