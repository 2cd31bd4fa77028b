"""M9, docs/guides/feeds.md: a new index has its template's mapping. Legacy templates go by `order` as in OpenSearch, and the body of a PUT is merged over the template.

Where two layers both have `dynamic_templates`, OpenSearch 3.9 keeps the rules of both. Here the upper list replaces the lower, without a word.
So the usual rule "strings are keywords" is lost, `status` becomes a text, a `term` finds nothing, and "delete all that are not ON-HOLD" deletes those that are.

A refusal of the second layer is fine too. With the argument `control` the upper layer has no rules of its own.
"""

import sys

from lib import Cluster, say

LOWER = {
    "settings": {"number_of_replicas": 0},
    "mappings": {"dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]},
}
UPPER = {
    "mappings": {"properties": {"net_amount": {"type": "double"}}}
    if "control" in sys.argv
    else {"dynamic_templates": [{"amounts": {"match": "*_amount", "mapping": {"type": "double"}}}]}
}
bugs = []
with Cluster(1, "512m") as c:
    for name, index, steps in (
        (
            "two legacy templates",
            "feed-orders-1",
            [
                ("/_template/all", {"index_patterns": ["feed-*"], "order": 0, **LOWER}),
                ("/_template/orders", {"index_patterns": ["feed-orders-*"], "order": 1, **UPPER}),
            ],
        ),
        (
            "a PUT over a template",
            "shop-1",
            [("/_index_template/shop", {"index_patterns": ["shop-*"], "template": LOWER}), ("/shop-1", UPPER)],
        ),
    ):
        steps.append((f"/{index}/_doc/1", {"status": "ON-HOLD", "net_amount": 100}))
        if any(c.call(0, "PUT", path, body)[0] == 400 for path, body in steps):
            say("fine", name, "was refused")
            continue
        kind = c.call(0, "GET", f"/{index}/_mapping")[1][index]["mappings"]["properties"]["status"]["type"]
        c.call(
            0, "POST", f"/{index}/_delete_by_query", {"query": {"bool": {"must_not": {"term": {"status": "ON-HOLD"}}}}}
        )
        found = c.call(0, "GET", f"/{index}/_doc/1")[0]
        say(
            "fine" if kind == "keyword" and found == 200 else "BAD ",
            f"{name}: status is a {kind}; GET of the document on hold gives {found}",
        )
        if kind != "keyword" or found != 200:
            bugs.append(name)
print("BUG: the lower rules were lost, and a spared document with them, for " + " and ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
