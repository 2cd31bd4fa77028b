"""reshape_makes_a_misfit_null.py [control]: a value that does not fit a later sub-field is NULL after a switch, where the query had failed.

While a reshape of a dynamic index waits at `ready`, a document brings the new field `price`, as the text "19.99". The operator then maps
the sub-field `price.whole`, a long, which that value does not fit. A query of it fails with 42804, as documented. After the switch it must
still fail, or the document must block the switch. With `control` the document is written before the reshape begins.
"""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must

QUERY = 'SELECT count(price), count("price.whole") FROM t'
SUB_FIELDS = {"keyword": {"type": "keyword", "ignore_above": 256}, "whole": {"type": "long"}}


def write() -> None:
    must("document", c.bulk(0, "t", [("new", {"price": "19.99"})]))


with Cluster(1, "700m") as c:
    must("index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": True}}))
    c.load("t", 100, lambda n: {"n": n})
    if "control" in sys.argv:
        write()
    body = {"settings": {"number_of_shards": 2}, "switch": "manual"}
    must("reshape", c.call(0, "POST", "/t/_reshape?wait_for_completion", body))
    if "control" not in sys.argv:
        write()
    time.sleep(10)
    must(
        "sub-field", c.call(0, "PUT", "/t/_mapping", {"properties": {"price": {"type": "text", "fields": SUB_FIELDS}}})
    )
    before = c.sql(0, QUERY, freshness="latest")
    say("before the switch:", brief(before))
    if before[0] == 200:
        end("could not stage: the value fits", 2)
    say("switch", brief(c.call(0, "POST", "/t/_reshape/_switch?wait_for_completion")))
    after = c.sql(0, QUERY, freshness="latest")
    say("after the switch:", brief(after))

if after[0] == 200:
    end(f"BUG: a value that does not fit is NULL after the switch, unasked: {QUERY} gives {after[1]['rows']}", 1)
end("ok", 0)
