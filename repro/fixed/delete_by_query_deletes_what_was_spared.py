"""W17, Q27: `_delete_by_query` takes OpenSearch's queries, and a part that is not supported gets 400. docs/reference/search.md lists what differs.

In each case here, OpenSearch 3.9 keeps a document and Cutline deletes it and answers 200. None is among the listed differences.
A case is fine if the document stays, or if any step is refused. With the argument `control` each case leaves its trigger out.
"""

import sys
from typing import Any

from lib import Cluster, brief, say

control = "control" in sys.argv
bugs: list[Any] = []


class Refused(Exception):
    pass


def do(method: str, path: str, body: Any = None) -> Any:
    status, reply = c.call(0, method, path, body)
    if status == 400:
        raise Refused(brief((status, reply), 140))
    if status // 100 != 2:
        print("could not stage it:", method, path, status, reply)
        sys.exit(2)
    return reply


def index(name: str, fields: Any = {}, settings: Any = {}, **more: Any) -> None:  # noqa: B006
    do(
        "PUT",
        "/" + name,
        {"settings": {"number_of_replicas": 0, **settings}, "mappings": {"properties": fields}, **more},
    )


def all_but(query: Any) -> Any:
    return {"query": {"bool": {"must_not": query}}}


def case(stage: Any) -> None:
    try:
        spared = stage()
        gone = [path for path in spared if c.call(0, "GET", path)[0] == 404]
        seen: object = f"{len(gone)} of {len(spared)} spared documents are gone"
    except Refused as refusal:
        gone, seen = [], refusal
    say("BAD " if gone else "fine", stage.__doc__, "|", seen)
    if gone:
        bugs.append(stage.__name__)


with Cluster(1, "512m") as c:

    @case
    def hidden_index() -> Any:
        """A pattern passes over an index with "hidden": true."""
        name = "kept-audit" if control else "logs-audit"
        index("logs-1")
        index(name, settings={"index.hidden": True})
        do("PUT", f"/{name}/_doc/1?refresh", {})
        do("POST", "/logs-*/_delete_by_query?expand_wildcards=open", {"query": {"match_all": {}}})
        return [f"/{name}/_doc/1"]

    @case
    def hidden_alias() -> Any:
        """A pattern passes over an alias with "is_hidden": true."""
        index("tmp-1")
        index("archive", aliases={} if control else {"tmp-archive": {"is_hidden": True}})
        do("PUT", "/archive/_doc/1?refresh", {})
        do("POST", "/tmp-*/_delete_by_query", {"query": {"match_all": {}}})
        return ["/archive/_doc/1"]

    @case
    def one_shard() -> Any:
        """preference=_shards:0 keeps a request to that shard."""
        index("sharded", settings={"number_of_shards": 3})
        shards = {i: do("PUT", f"/sharded/_doc/{i}", {})["_shard"] for i in range(12)}
        do(
            "POST",
            "/sharded/_delete_by_query" + ("" if control else "?preference=_shards:0"),
            {"query": {"term": {"_shard": 0}} if control else {"match_all": {}}},
        )
        return [f"/sharded/_doc/{i}" for i in shards if shards[i] != 0]

    @case
    def mapped_address() -> Any:
        """::ffff:10.0.0.1, as a dual-stack server logs its clients, is the address 10.0.0.1."""
        index("visits", {"client": {"type": "ip"}})
        do("PUT", "/visits/_doc/1?refresh", {"client": "10.0.0.1" if control else "::ffff:10.0.0.1"})
        do("POST", "/visits/_delete_by_query", all_but({"term": {"client": "10.0.0.1"}}))
        return ["/visits/_doc/1"]

    @case
    def no_address() -> Any:
        """A term that is no address gets 400, as one that is no number does."""
        index("calls", {"client": {"type": "ip"}})
        do("PUT", "/calls/_doc/1?refresh", {"client": "10.0.0.1"})
        do("POST", "/calls/_delete_by_query", all_but({"term": {"client": "10.0.0.1" if control else "10.0.0.*"}}))
        return ["/calls/_doc/1"]

    @case
    def scaled_term() -> Any:
        """A scaled_float is found by the very number that was sent, here 3 * 1.1."""
        price = 3.3 if control else 3 * 1.1
        index("offers", {"price": {"type": "scaled_float", "scaling_factor": 100}})
        do("PUT", "/offers/_doc/1?refresh", {"price": price})
        do("POST", "/offers/_delete_by_query", all_but({"term": {"price": price}}))
        return ["/offers/_doc/1"]

    @case
    def scaled_range() -> Any:
        """A scaled_float is not below the very number that was sent."""
        price = 3.3 if control else 3 * 1.1
        index("bids", {"price": {"type": "scaled_float", "scaling_factor": 100}})
        do("PUT", "/bids/_doc/1?refresh", {"price": price})
        do("POST", "/bids/_delete_by_query", {"query": {"range": {"price": {"lt": price}}}})
        return ["/bids/_doc/1"]

    @case
    def dynamic_month() -> Any:
        """A dynamic mapping takes "2024-03" for a date, and not for a text of two words."""
        period = "2024-03-01" if control else "2024-03"
        do("PUT", "/invoices", {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": True}})
        do("PUT", "/invoices/_doc/1?refresh", {"period": period})
        do("POST", "/invoices/_delete_by_query", all_but({"term": {"period": period}}))
        return ["/invoices/_doc/1"]

    @case
    def only_must_not() -> Any:
        """In a bool that has nothing but must_not, minimum_should_match means nothing."""
        index("tickets", {"status": {"type": "keyword"}})
        do("PUT", "/tickets/_doc/1?refresh", {"status": "open"})
        unfinished = {
            "bool": {
                "should": [],
                "must_not": [{"term": {"status": "closed"}}],
                **({} if control else {"minimum_should_match": 1}),
            }
        }
        do("POST", "/tickets/_delete_by_query", all_but(unfinished))
        return ["/tickets/_doc/1"]


print("BUG: documents were deleted that should have stayed: " + ", ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
