"""In a dynamic or strict index, a `binary` field takes no value at all, and `{"enabled": false}` takes only objects.

The manual says that both keep a field in `_source` alone. With `control` the index has `"dynamic": false`.
"""

import sys

from lib import Cluster, brief, say
from lib.verdict import end, must

FIELDS = {"k": {"type": "long"}, "blob": {"type": "binary"}, "raw": {"enabled": False}}
DOCUMENTS = [{"blob": "aGVsbG8="}, {"raw": "text"}, {"raw": [13.4, 52.5]}]

refused = []
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    for dynamic in ["false"] if "control" in sys.argv else ["true", "strict"]:
        index = f"t_{dynamic}"
        body = {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": dynamic, "properties": FIELDS}}
        must("index", c.call(0, "PUT", f"/{index}", body))
        must("a document", c.bulk(0, index, [("old", {"k": 1})]))
        for number, document in enumerate(DOCUMENTS):
            written = c.call(0, "PUT", f"/{index}/_doc/{number}", document)
            updated = c.call(0, "POST", f"/{index}/_update/old", {"doc": document})
            say(dynamic, document, brief(written, 150), "update:", updated[0])
            refused += [reply[1]["error"]["reason"] for reply in (written, updated) if reply[0] >= 300]
if refused:
    end(f"BUG: {len(refused)} writes were refused: {refused[0]}", 1)
end("ok", 0)
