"""One node of three is cut off, and both overrides are run on it. The other two are a majority of the metadata and of every group, so promise 6 has them go on,
and any lease would be theirs to grant. They acknowledge writes, each on two disks, after both commands have answered. When all three meet, those writes are dropped.
It is ok if the two still serve them, or refuse. The argument is how many seconds pass before the writes. Needs gcc."""

import sys
import time

from lib import Cluster, brief, say
from lib.links import Links
from lib.verdict import end, must

links = Links(3)
with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    links.split([2], [0, 1])
    time.sleep(12)
    must("accept-metadata-loss", c.call(2, "POST", "/_cluster/_accept_metadata_loss"))
    time.sleep(5)
    must("accept-data-loss", c.call(2, "POST", "/t/_accept_data_loss"))
    time.sleep(float(sys.argv[1]) if sys.argv[1:] else 12)
    saved = [id for id in range(20) if c.call(0, "PUT", f"/t/_doc/{id}", {"k": id}, timeout=5)[0] == 201]
    say(len(saved), "writes acknowledged; SQL there:", brief(c.sql(0, "SELECT count(*) FROM t", freshness="latest")))
    links.heal()
    time.sleep(25)
    health = c.call(0, "GET", "/_cluster/health")[1]["status"]
    say("health:", health, "; SQL:", brief(c.sql(0, "SELECT count(*) FROM t", freshness="latest")))
    lost = [id for id in saved if c.call(0, "GET", f"/t/_doc/{id}", timeout=5)[0] == 404]
    if lost:
        end(
            f"BUG: {len(lost)} of {len(saved)} writes are gone, which were sent after both overrides had answered, and health is {health}",
            1,
        )
    end("ok", 0)
