"""accept-metadata-loss goes on with one node of three, which is cut off. The two that it gave up still run, and then acknowledge the deletion of an index.
When all three meet, the deletion is undone: the name is taken again, and the index is red until it is deleted once more.

With `control`, the deletion comes after all three have met. Needs gcc."""
import sys
from lib.links import *

CONTROL = "control" in sys.argv
def end(verdict, status): print(verdict); sys.exit(status)
def must(what, reply):
    say(what, brief(reply))
    if reply[0] != 200: end(f"could not stage: {what}", 2)

links = Links(3)
with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"}); c.green(); links.split([2], [0, 1]); time.sleep(12)
    must("accept-metadata-loss", c.call(2, "POST", "/_cluster/_accept_metadata_loss"))
    if CONTROL: links.heal(); time.sleep(15)
    must("delete t", c.call(0, "DELETE", "/t")); time.sleep(3); links.heal()
    time.sleep(20); found = c.call(0, "GET", "/t/_mapping"); say("t:", brief(found)); say("health:", brief(c.call(0, "GET", "/_cluster/health")))
    if found[0] == 200: end("BUG: an index whose deletion was acknowledged after the override is back", 1)
    end("ok", 0) if found[0] == 404 else end("could not stage: no answer about the index", 2)
