"""old_indices_share_their_terms.py: a condition crosses between two indices that an earlier release made (W4).

Both are made and written by 5ab525a0, of which PREVIOUS may name a built checkout. After the upgrade a client reads a
balance of 100 through an alias, which then moves to the other index and its 150. The conditional write must get 409.
"""

import os

import lib
from lib import PRODUCT, Cluster, brief, say
from lib.history import built
from lib.verdict import end, must

lib.PRODUCT = os.environ.get("PREVIOUS") or built("5ab525a0")
with Cluster(1, "700m") as c:
    for index, balance in ("first", 100), ("other", 150):
        c.create(index, 1, {"balance": "long"}, replicas=0)
        must("a write", c.bulk(0, index, [(1, {"balance": balance})]))
    c.stop(0, "TERM")
    lib.PRODUCT = PRODUCT
    c.start(0)
    c.green()
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    must("alias", c.call(0, "PUT", "/first/_alias/t"))
    read = c.call(0, "GET", "/t/_doc/1")[1]
    moves = [{"remove": {"index": "first", "alias": "t"}}, {"add": {"index": "other", "alias": "t"}}]
    must("move", c.call(0, "POST", "/_aliases", {"actions": moves}))
    condition = f"if_seq_no={read['_seq_no']}&if_primary_term={read['_primary_term']}"
    answer = c.call(0, "PUT", f"/t/_doc/1?{condition}", {"balance": 101})
    say("the stale write gets", brief(answer))

if answer[0] == 200:
    end("BUG: a write on the condition that the balance is still 100 has replaced the acknowledged 150", 1)
elif answer[0] != 409:
    end("could not stage: the stale write failed", 2)
end("ok", 0)
