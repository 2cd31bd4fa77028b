"""always_dynamic_hides_a_misfit.py [control]: `always_dynamic` turns an earlier value that does not fit into NULL.

`amount` is mapped late as a long, and one earlier document has 19.99, so its sum is refused with 42804 (M2). No
document has an unmapped field now, so the mapping is sent that docs/reference/search.md gives for that case. After
one more write, the sum and a deletion of the documents that have no amount must still be refused.
With `control` the mapping has only `"dynamic": true`.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

RULE = {"dynamic": True} if "control" in sys.argv else {"dynamic": True, "always_dynamic": True}
SUM = "SELECT sum(amount) FROM t"
NO_AMOUNT = {"query": {"bool": {"must_not": {"exists": {"field": "amount"}}}}}


def write(key: int, amount: float) -> None:
    if c.call(0, "PUT", f"/t/_doc/{key}", {"amount": amount})[0] != 201:
        end("could not stage: a write failed", 2)


with Cluster(1, "700m") as c:
    c.create("t", 1, {}, replicas=0)
    write(1, 19.99)
    write(2, 5)
    must("late field", c.call(0, "PUT", "/t/_mapping", {"properties": {"amount": {"type": "long"}}}))
    if c.sql(0, SUM, freshness="latest")[0] != 400:
        end("could not stage: the value is not refused at first", 2)
    must("rule", c.call(0, "PUT", "/t/_mapping", RULE))
    write(3, 7)
    after = c.sql(0, SUM, freshness="latest")
    say("the sum:", brief(after))
    say("the deletion:", brief(c.call(0, "POST", "/t/_delete_by_query", NO_AMOUNT)))
    is_kept = c.call(0, "GET", "/t/_doc/1")[0] == 200

if after[0] == 200 or not is_kept:
    total = after[1]["rows"][0][0] if after[0] == 200 else "refused"
    fate = "is kept" if is_kept else "is deleted as having no amount"
    end(f"BUG: the sum of 19.99, 5 and 7 is {total}, and the first {fate}", 1)
end("ok", 0)
