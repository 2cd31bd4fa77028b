"""Only the two overrides lose acknowledged work (O14), and cuts only advance. A loss of the metadata that is accepted soon after another takes an era
1,000 s ahead of the clock. A voter that missed both and has its own loss accepted in that time goes by the clock, and so gets the lower era, though
every clock is right. When the first survivor returns, its history wins, and an index that was created since is gone.
With the argument `control` the first survivor has only one loss."""
import glob, sys
from lib.by_hand import *

def up(c, *slots):
    for n in slots: c.launch(f"n{n}", slot=n)
    c.listening(*slots)

def stage(what, condition):
    began = time.time()
    while not condition():
        if time.time() > began + 180: print(f"could not stage: {what}"); sys.exit(2)
        time.sleep(1)

def accept_loss(c, n):
    stage("the loss was not accepted", lambda: c.call(n, "POST", "/_cluster/_accept_metadata_loss")[0] == 200)
    say(f"a loss is accepted on n{n}, in era {c.metric(n, 'cutline_metadata_version') // 10 ** 6:.0f}")

def votes(c, n): return bool(glob.glob(f"{c.nodes[n]['data']}/groups/*/whole"))

with Nodes(seeds=(0, 1, 2), heap="300m") as c:
    up(c, 0, 1, 2); c.found()
    c.stop(1); c.stop(2); accept_loss(c, 0)
    up(c, 2, 3); stage("the metadata did not get its voters back", lambda: votes(c, 2) and votes(c, 3)); time.sleep(5)
    c.stop(2); c.stop(3)
    if sys.argv[1:] != ["control"]: accept_loss(c, 0)
    c.stop(0); up(c, 1); accept_loss(c, 1)
    c.create("t", 1, {"k": "long"}, replicas=0, n=1)
    stage("no writes were acknowledged", lambda: '"errors": false' in brief(c.bulk(1, "t", [(i, {"k": i}) for i in range(100)])))
    up(c, 0, 2, 3); time.sleep(20)
    counts = [c.call(n, "GET", "/t/_count", timeout=20) for n in range(4)]
    for n, count in enumerate(counts): say(f"n{n}, at version {c.metric(n, 'cutline_metadata_version'):.0f}:", brief(count, 100))
    say("replicas in forgotten/:", len(glob.glob(f"{c.dir}/n*/forgotten/*")))
    if any(status == 404 for status, _ in counts): print("BUG: an index that was created after the last loss is gone, with 100 acknowledged writes"); sys.exit(1)
print("ok")
