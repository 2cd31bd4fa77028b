"""Half an hour of Harborline's full load on six nodes, with kills, pauses, partitions and a drain. It needs some 24 quiet cores and 60 GB.

`bin/cutline bench` offers the load, deals the faults and replays every answer. This adds the drain, and samples the nodes from outside.
It says BUG if an answer is wrong, a node ends by itself, the drain does not finish, or memory, threads, files or disk are not level:
that is, if their median in the last quarter of the run is over a quarter above that in the second. Latencies and refusals are in bench's report.

    soak.py [SECONDS [more options for bench]]
"""
import http.client, json, os, shutil, statistics, subprocess, sys, time
from lib import PORT, PRODUCT, SCRATCH, say, spawn

SECONDS, WARM_UP, GROWTH = int(sys.argv[1]) if sys.argv[1:] else 1800, 30, 1.25
FAULTS = ["kill", "pause", "partition"] * 3
TURN = SECONDS // len(FAULTS)
FOLDER = os.path.abspath(f"{SCRATCH}/soak-{PORT}")
samples, problems = [], []

def nodes():
    """Those that run now. With partitions, bench writes no cluster.json."""
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try: flags = dict(word[2:].split("=", 1) for word in open(f"/proc/{pid}/cmdline").read().split("\0") if word.startswith("--") and "=" in word)
        except OSError: continue
        if flags.get("data", "").startswith(FOLDER + "/"):
            found.append({"pid": pid, "name": flags["name"], "data": flags["data"], "http": "127.0.0.1:" + flags["http-port"]})
    return sorted(found, key=lambda node: node["name"])

def usage(node):
    status = dict(line.split(":", 1) for line in open(f"/proc/{node['pid']}/status"))
    disk = subprocess.run(["du", "-sm", node["data"]], capture_output=True, text=True).stdout
    return {"memory_mb": int(status["RssAnon"].split()[0]) // 1024, "threads": int(status["Threads"]),
            "files": len(os.listdir(f"/proc/{node['pid']}/fd")), "disk_mb": int(disk.split()[0])}

def sample(began):
    count = len(nodes())
    while (second := time.time() - began) < SECONDS:
        try:
            each = [usage(node) for node in nodes()]
            if len(each) != count: raise ProcessLookupError
            samples.append((second, {what: sum(one[what] for one in each) for what in each[0]}))
            say(f"second {second:.0f}:", samples[-1][1], "memory of each:", [one["memory_mb"] for one in each])
        except (OSError, KeyError, IndexError):
            say(f"second {second:.0f}: a node is down")
        time.sleep(SECONDS / 90)

def admin(verb, name):
    for node in nodes():
        if subprocess.run([f"{PRODUCT}/bin/cutline", "admin", verb, name, "--http", node["http"]], capture_output=True).returncode == 0:
            return say(verb, name)
    problems.append(f"no node took {verb}")

def replicas_of(name):
    for node in nodes():
        connection = http.client.HTTPConnection(node["http"], timeout=3)
        try:
            connection.request("GET", "/_cat/nodes?format=json")
            return next(int(row["copies"]) for row in json.load(connection.getresponse()) if row["name"] == name)
        except (OSError, http.client.HTTPException, TypeError, ValueError): pass
        finally: connection.close()

def drain(began):
    """Starts after the fourth fault, and lets the later ones strike it."""
    time.sleep(max(0, began + 3.6 * TURN - time.time()))
    name = nodes()[-1]["name"]
    admin("drain", name)
    while replicas_of(name) != 0:
        if time.time() - began > 6.6 * TURN: return problems.append("the drain did not finish")
        time.sleep(1)
    say(name, "is drained")
    admin("undrain", name)

def median(what, start, end):
    return statistics.median(sums[what] for second, sums in samples if start * SECONDS <= second < end * SECONDS)

shutil.rmtree(FOLDER, ignore_errors=True)
bench = subprocess.Popen([f"{PRODUCT}/bin/cutline", "bench", "--dir", FOLDER, "--base-port", str(PORT), "--warmup", str(WARM_UP), "--duration", str(SECONDS),
                          "--fault", ",".join(FAULTS), "--fault-seconds", str(TURN // 5), "--check-all", "--json", f"{FOLDER}.json", *sys.argv[2:]],
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
for line in bench.stdout:
    say(line.rstrip())
    if line.startswith("Offering"):
        began = time.time() + WARM_UP
        spawn(sample, began); spawn(drain, began)
if bench.wait() != 0: problems.append(f"bench exited with {bench.returncode}")
if not samples or samples[-1][0] < .9 * SECONDS: problems.append("a node was down at the end")
else:
    for what in samples[0][1]:
        before, after = median(what, .25, .5), median(what, .75, 1)
        say(f"{what}: {before:.0f} in the second quarter, {after:.0f} in the last")
        if after > GROWTH * before: problems.append(f"{what} grew")
print("BUG: " + "; ".join(problems) if problems else "ok")
sys.exit(1 if problems else 0)
