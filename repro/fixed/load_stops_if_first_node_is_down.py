"""docs/reference/documents.md: "Give several nodes to --http, and the load survives the loss of one", and "If a load stops, run the same command again".
With the first of three nodes down, and the cluster well enough to take writes, the load fails before it sends a row."""
import sys; from lib import *
with Cluster(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 3, {"i": "long"}); c.green(); path = f"{SCRATCH}/rows-{PORT}.ndjson"
    open(path, "w").write("".join(f'{{"i": {i}}}\n' for i in range(1000)))
    c.stop(0); time.sleep(6)
    if c.call(1, "PUT", "/t/_doc/probe", {})[0] != 201: print("the other nodes take no writes"); sys.exit(2)
    done = subprocess.run([f"{PRODUCT}/bin/cutline", "load", "t", path, "--http", ",".join(n["http"] for n in c.nodes)], capture_output=True, text=True)
    count = c.call(1, "GET", "/t/_count")[1]["count"] - 1; os.remove(path)
if done.returncode or count != 1000: print(f"BUG: exit {done.returncode} with {count} of 1000 rows loaded: {done.stderr.strip()[-200:]}"); sys.exit(1)
print("ok")
