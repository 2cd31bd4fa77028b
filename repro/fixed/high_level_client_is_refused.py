"""docs/reference/documents.md, docs/guides/feeds.md: documents follow OpenSearch's conventions, and what asks for what happens anyway is accepted.

OpenSearch's RestHighLevelClient 3.9 adds its defaults to each request, and its user cannot leave them out. Because of them, every
`create`, alone or in a bulk, every `_mget` and every `_delete_by_query` gets 400. OpenSearch answers all four.

With the argument `control` the requests lack those defaults.
"""

import json
import sys
from typing import Any

from lib import Cluster, brief, say


def added(part: Any) -> Any:
    return type(part)() if "control" in sys.argv else part


REQUESTS = {
    "create": ("PUT", "/t/_create/1" + added("?version=-4&timeout=1m"), {"n": 1}),
    "create in a bulk": (
        "POST",
        "/_bulk",
        json.dumps({"create": {"_index": "t", "_id": "2", **added({"version": -4})}}) + '\n{"n": 2}\n',
    ),
    "_mget": (
        "POST",
        "/_mget",
        {
            "docs": [
                {
                    "_index": "t",
                    "_id": "1",
                    **added(
                        {
                            "routing": None,
                            "stored_fields": None,
                            "version": -3,
                            "version_type": "internal",
                            "_source": None,
                        }
                    ),
                }
            ]
        },
    ),
    "_delete_by_query": (
        "POST",
        "/t/_delete_by_query",
        {"query": {"term": {"n": 1}}, **added({"size": 1000, "_source": False})},
    ),
}
refused = []
with Cluster(1, "512m") as c:
    c.create("t", 1, {"n": "long"}, replicas=0)
    for name, request in REQUESTS.items():
        status, reply = c.call(0, *request)
        say(name, brief((status, reply)))
        if status // 100 != 2 or reply.get("errors"):
            refused.append(name)
print("BUG: refused: " + ", ".join(refused) if refused else "ok")
sys.exit(bool(refused))
