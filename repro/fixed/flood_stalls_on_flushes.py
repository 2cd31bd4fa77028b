"""Promise 9, on four cores: half a minute into a flood of writes the memtables are full. Every group used to stop for its flushes then, and now
slows down. Merges and refusals then leave about two thirds of the measured capacity. This is the flood of writes of seed 230 of `bin/cutline check`."""
import sys; from lib import *

folder = f"{SCRATCH}/check-{PORT}"; shutil.rmtree(folder, ignore_errors=True)
run = subprocess.run([f"{PRODUCT}/bin/cutline", "check", "--seed", "230", "--faults", "write-flood", "--replay-seconds", "3", "--base-port", str(PORT), "--dir", folder], capture_output=True, text=True)
shutil.rmtree(folder, ignore_errors=True); print(run.stdout, run.stderr)
if "Seed 230: BROKEN" in run.stdout: print("BUG:", "; ".join(line.strip() for line in run.stdout.splitlines() if "BROKEN" in line)); sys.exit(1)
print("ok" if run.returncode == 0 else "the check could not run"); sys.exit(2 if run.returncode else 0)
