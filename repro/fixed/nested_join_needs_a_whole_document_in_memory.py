"""One order of 150 KB, with 10,000 lines and a note of 30 KB, makes a grouping or an export of its join with its lines fail with 53200.

A page of a nested scan cannot end inside a document, and each element has a copy of the parent's columns. So nothing can stream or spill.
The control has the same lines in an index of their own, and gets every answer."""

import sys
import time

from lib import Cluster, Pg, say
from lib.verdict import end, must

LINES = 10_000
NOTE = "word " * 6_000
JOIN = "o JOIN flat l ON l.o = o.n" if "control" in sys.argv else 'o JOIN "o.l" l USING (_id)'
QUERIES = {
    f"SELECT count(*) FROM (SELECT 1 FROM {JOIN} GROUP BY o.note, l.v) x": 1,
    f"SELECT l.v, o.note FROM {JOIN}": LINES,
    f"SELECT l.v, o.note FROM {JOIN} ORDER BY l.v": LINES,
}

failed = []
with Cluster(1, "1g", "-Dcutline.cores=2 -XX:ActiveProcessorCount=2") as c:
    nested = {"type": "nested", "properties": {"v": {"type": "long"}}}
    fields = {"n": {"type": "long"}, "note": {"type": "text"}, "l": nested}
    must("index", c.call(0, "PUT", "/o", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": fields}}))
    order = {"n": 1, "note": NOTE, "l": [{"v": v} for v in range(LINES)]}
    must("order", c.bulk(0, "o", [(1, order)]))
    c.create("flat", 1, {"o": "long", "v": "long"}, replicas=0)
    c.load("flat", LINES, lambda v: {"o": 1, "v": v})
    session = Pg(c, 0)
    session.query("SET statement_timeout = '30s'")
    for query, wanted in QUERIES.items():
        began = time.time()
        rows = session.query(query)
        said = rows if isinstance(rows, str) else f"{len(rows)} rows"
        say(query, "->", said, f"in {time.time() - began:.1f} s")
        if isinstance(rows, str) or len(rows) != wanted:
            failed.append(said)
if failed:
    end(f"BUG: {len(failed)} of {len(QUERIES)} queries failed: {failed[0]}", 1)
end("ok", 0)
