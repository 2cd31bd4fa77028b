"""A few GETs of one accepted document of 5 MB, with a _source filter, end a node.

docs/operating/resources.md promises that what does not fit a node's memory gets 429. A filtered GET is charged eight times its document. But the filter
keeps the whole dotted path at each level, twice, even inside objects that it leaves out. So 98 levels of long keys take two hundred times the
document. A search with a _source filter uses the same code. The control reads the document with no filter."""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end

with Cluster(1, "1g") as c:
    c.create("t", 1, {"k": "long"})
    document = '{"k":1,' + ('"\u20ac' + "x" * 49_000 + '":{') * 98 + '"a":1' + "}" * 99
    s, r = c.call(0, "PUT", "/t/_doc/1", document.encode())
    if s != 201:
        end("ok", 0) if 400 <= s < 500 else end("could not stage: the write", 2)
    path = "/t/_doc/1" + ("" if "control" in sys.argv else "?_source_includes=k")
    for thread in [spawn(lambda: say("GET:", brief(c.call(0, "GET", path), 130))) for _ in range(2)]:
        thread.join()
    time.sleep(2)
    alive = c.alive(0)
end("ok", 0) if alive else end("BUG: a GET with a _source filter ended the node", 1)
