"""returning_node_gets_queries_refused.py [PROFILE JOINS WRITES NODES HEAP SECONDS]        (standard 300 20000 6 3g 240)
This script has not been seen to show its bug: it has only been run small. The default size wants some 26 quiet cores.
Promise 6: with one node in trouble, no query to another fails. But near capacity, queries were refused with 429 while a wiped node was rebuilt, and writes
fell to a third when a killed one returned. This runs the benchmark through both faults. The bug was seen on another schema of the same size."""
import csv, sys
from lib import *

VICTIM, FAULTS = 1, "kill,wipe"
profile, joins, writes, nodes, heap, seconds = sys.argv[1:] + "standard 300 20000 6 3g 240".split()[len(sys.argv) - 1:]
report, samples = f"{SCRATCH}/bench-{PORT}.json", f"{SCRATCH}/bench-{PORT}.csv"
run = subprocess.run([f"{PRODUCT}/bin/cutline", "bench", "--profile", profile, "--join-rate", joins, "--write-rate", writes, "--bulk-size", "100", "--nodes", nodes,
                      "--heap", heap, "--base-port", str(PORT), "--duration", seconds, "--fault", FAULTS, "--fault-node", str(VICTIM), "--json", report, "--samples", samples],
                     stdout=subprocess.PIPE, text=True)
print(run.stdout)
if "\nVOID " in run.stdout: print("BUG: a wrong answer, which is worse than the one looked for"); sys.exit(1)
if run.returncode: print("could not stage: the benchmark failed"); sys.exit(2)
first = json.load(open(report))["outages"][0]; fault_ms, return_ms = first["from"] / 1e6, first["back"] / 1e6
failed = [at for s in csv.DictReader(open(samples))
          if s["kind"] != "bulk" and s["ok"] == "false" and int(s["node"]) != VICTIM and (at := float(s["planned_ms"])) >= 0]      # the warm-up is before 0
if any(at < fault_ms - 1000 for at in failed): print("could not stage: queries fail at this load with no fault"); sys.exit(2)
if failed: print(f"BUG: {len(failed)} queries to sound nodes failed, {sum(at >= return_ms for at in failed)} of them after the killed node's return"); sys.exit(1)
print("ok")
