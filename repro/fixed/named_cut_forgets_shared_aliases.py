"""N7, Q22, W17: at a named cut a search sees the aliases of that time, and `_delete_by_query` deletes only what matches.

A named cut drops each alias that also stands for an index outside it, and keeps no trace of it. To name such an alias gets 409, but only
because the outside index has it today. Wherever that index is not reached, the alias means nothing, with 200:

  minus   `logs-*,-hold` takes nothing away, so a deletion at the cut empties the index that is on hold;
  _index  so does a `must_not` of the term `_index: hold`;
  later   once the outside index has lost the alias, `hold*` and `hold?ignore_unavailable` count 0 at the cut.

An error passes. With `control` the cut covers the other index on hold too.
"""

import sys
from typing import Any

from lib import Cluster, brief, say
from lib.verdict import end, must

COVERED = ["logs-1", "logs-2"] + (["invoices"] if "control" in sys.argv else [])
NOT_ON_HOLD = {"bool": {"must_not": {"term": {"_index": "hold"}}}}
wrong: list[str] = []


def name_cut(c: Any, name: str) -> None:
    for index in ("logs-1", "logs-2"):
        c.load(index, 10, lambda i: {"n": i})
    must("name a cut", c.call(0, "PUT", f"/_cuts/{name}", {"indices": COVERED}))


with Cluster(1, "512m") as c:
    for index in ("logs-1", "logs-2", "invoices"):
        c.create(index, 2, {"n": "long"}, replicas=0)
    for index in ("logs-1", "invoices"):
        must(f"put {index} on hold", c.call(0, "PUT", f"/{index}/_alias/hold"))
    for case, names, query in (("minus", "logs-*,-hold", {"match_all": {}}), ("index", "logs-*", NOT_ON_HOLD)):
        name_cut(c, case)
        today = c.call(0, "POST", f"/{names}/_count", {"query": query})[1]["count"]
        status, answer = c.call(0, "POST", f"/{names}/_delete_by_query?cut={case}", {"query": query})
        left = c.call(0, "GET", "/logs-1/_count")[1]["count"]
        say(f"{case}: {today} match today. At the cut: {status}, deleted {answer.get('deleted')}. On hold: {left}")
        if left != 10:
            wrong.append(f"{case}: {10 - left} documents on hold were deleted")
    name_cut(c, "later")
    must("release the invoices", c.call(0, "DELETE", "/invoices/_alias/hold"))
    for path in ("/hold*/_count?cut=later", "/hold/_count?cut=later&ignore_unavailable=true"):
        reply = c.call(0, "GET", path)
        say(path, brief(reply))
        if reply[0] == 200 and reply[1]["count"] != 10:
            wrong.append(f"{path} gave {reply[1]['count']} for 10")

if wrong:
    end("BUG: " + "; ".join(wrong), 1)
end("ok", 0)
