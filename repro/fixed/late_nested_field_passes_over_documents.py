"""A read of a late field fails, and names the document, if an earlier value does not fit (M2). A dynamic index keeps `lines.extra` unmapped,
and `lines` is mapped as nested later. One earlier document does not fit that. With `control` the index is not dynamic."""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

MISFITS: dict[str, Any] = {
    "dotted": {"lines.extra.qty": 5},
    "long": {"lines": [{"extra": {"qty": 1}}] * 10_001},
}
silent = []
with Cluster(1, "500m") as c:
    for index, misfit in MISFITS.items():
        unmapped = {"lines": {"properties": {"extra": {"dynamic": False}}}}
        mappings = {"dynamic": "control" not in sys.argv, "properties": unmapped}
        must("the index", c.call(0, "PUT", f"/{index}", {"mappings": mappings}))
        fitting = {"lines": [{"extra": {"qty": 2}}, {"extra": {"qty": 3}}]}
        if c.bulk(0, index, [("misfit", misfit), ("fitting", fitting)])[1]["errors"]:
            end("could not stage: a document was refused", 2)
        must("the late field", c.call(0, "PUT", f"/{index}/_mapping", {"properties": {"lines": {"type": "nested"}}}))
        if c.call(0, "PUT", f"/{index}/_doc/again", misfit)[0] != 400:
            end("could not stage: the document fits", 2)
        lines = f'"{index}.lines"'
        for query in (
            f"SELECT count(*) FROM {lines}",
            f"SELECT _id FROM {index} o WHERE NOT EXISTS (SELECT 1 FROM {lines} l WHERE l._id = o._id)",
        ):
            reply = c.sql(0, query, freshness="latest")
            say(query, brief(reply))
            silent += [f"{index}: {reply[1]['rows']}"] if reply[0] == 200 else []
        without_lines = {"bool": {"must_not": {"nested": {"path": "lines", "query": {"match_all": {}}}}}}
        reply = c.call(0, "POST", f"/{index}/_delete_by_query", {"query": without_lines})
        say("deleting the documents without lines:", reply[0], reply[1].get("deleted"))
        silent += [f"{index}: deleted"] if reply[1].get("deleted") else []
if silent:
    end(f"BUG: the document that does not fit passed for one without lines: {silent}", 1)
end("ok", 0)
