"""many_nodes_never_open_index.py [NODES [GROUPS]]        (1000 and 480)
This script has not been seen to show its bug: it has only been run small. The default size needs several hundred GB of memory, and the ports from PORT to PORT + 3,000.
Twice, 1,000 processes on 99 machines formed a cluster, and then did not open an index of 480 groups within the two minutes that its creation waits."""
from lib.large import *

given = [int(a) for a in sys.argv[1:]]; nodes, groups = given + [1000, 480][len(given):]
free_mb = next(int(line.split()[1]) for line in open("/proc/meminfo") if line.startswith("MemAvailable")) // 1024
if free_mb < 400 * nodes: cannot_stage(f"{nodes} nodes need about {400 * nodes} MB, and {free_mb} are free")
with large_cluster(nodes) as c:
    c.green(); say(f"{nodes} nodes have joined")
    made = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": groups, "number_of_groups": groups}}, timeout=150); say("PUT /t:", brief(made))
    if 400 <= made[0] < 500: cannot_stage("the index was refused")
    if made[0] != 200:
        say("health:", brief(c.call(0, "GET", "/_cluster/health"), 1000))
        print(f"BUG: an index of {groups} groups did not open on {nodes} nodes"); sys.exit(1)
print("ok")
