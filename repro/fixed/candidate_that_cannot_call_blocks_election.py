"""One node of three is killed, and n0 can answer n1 but not call it. So n1 can call a majority, and each group could have it as its leader.
With no argument the logs are equal, and n0 holds back its pre-vote while it stands itself. That has not been seen to block an election.
With `written`, each group is sent a write at once. Where n0 led, it then has the longer log, will not vote for n1, and cannot be elected.
With `barred`, the writes are sent to n0, which must pass them on to the groups that n1 leads."""
import sys
from lib.links import *

class OneWay(Links):
    """Holds the connections that one node opens to another, and not those opened to it."""
    async def join(self, r, w, a, b):
        try: r2, w2 = await asyncio.open_connection("127.0.0.1", PORT + 3 * b + 2)
        except OSError: return w.close()
        await asyncio.gather(self.pipe(r, w2, (a, b)), self.pipe(r2, w, (a, b)))

GROUPS, WAIT, links = 12, 20, OneWay(3)
with Cluster(3, "512m", "-Dcutline.cores=1") as c:
    made = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": GROUPS, "number_of_groups": GROUPS}}); assert made[0] == 200, made
    c.green(); c.load("t", 100, lambda i: {"v": i}); ids = {c.call(0, "GET", f"/t/_doc/{i}")[1]["_shard"]: i for i in range(100)}; time.sleep(3)
    def unsaved(timeout):
        """The shards that save no write."""
        statuses = {}
        def write(shard): statuses[shard] = c.call(0 if sys.argv[1:] == ["barred"] else 1, "PUT", f"/t/_doc/{ids[shard]}", {"v": 0}, timeout)[0]
        for t in [spawn(write, shard) for shard in ids]: t.join()
        return sorted(shard for shard in ids if statuses[shard] != 200)
    led = sorted(int(s["shard"]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if (s["node"], s["prirep"]) == ("n0", "p"))
    links.cut = {(0, 1)}; c.signal(2, "KILL"); say("n2 is killed, and n0 cannot call n1; n0 led", led)
    if sys.argv[1:] == ["written"]: spawn(unsaved, 4)
    time.sleep(WAIT); stuck = unsaved(8); say("these save no write:", stuck)
    links.heal(); healed = unsaved(30); say("with the link mended:", healed)
if healed: print("could not stage: writes fail with a sound link too"); sys.exit(2)
if stuck: print(f"BUG: after {WAIT} s, {len(stuck)} of {len(ids)} groups save no write, though n1 can call a majority"); sys.exit(1)
print("ok")
