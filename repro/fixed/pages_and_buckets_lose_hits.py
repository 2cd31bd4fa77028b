"""Q21, Q22, Q27: a search is exact at its cut, and so are its pages at one `cut`. A pattern means the indices of its cut. A cut that
cannot be served any more gets 409. In each case here every answer is 200, and hits or buckets are missing or doubled.

A case is fine if its answer is right or an error. With the argument `control` each case leaves its trigger out.
"""

import sys
from typing import Any

from lib import Cluster, say

control = "control" in sys.argv
bugs: list[Any] = []


def fill(name: str, fields: Any, docs: Any) -> Any:
    assert (
        c.call(0, "PUT", "/" + name, {"settings": {"number_of_replicas": 0}, "mappings": {"properties": fields}})[0]
        == 200
    )
    assert not c.bulk(0, name, enumerate(docs))[1]["errors"]
    return [f"{name}/{i}" for i in range(len(docs))]


def pages(names: Any, sort: Any, after_two_pages: Any = lambda: None) -> Any:
    """As docs/reference/search.md says. None if a page is refused."""
    hits, body, where = [], {"size": 2, "sort": sort}, "freshness=latest"
    for page in range(12):
        status, reply = c.call(0, "POST", f"/{names}/_search?{where}", body)
        if status != 200:
            return None
        if not reply["hits"]["hits"]:
            break
        hits += [f"{hit['_index']}/{hit['_id']}" for hit in reply["hits"]["hits"]]
        body["search_after"], where = reply["hits"]["hits"][-1]["sort"], "cut=" + reply["cut"]["id"]
        if page == 1 and not control:
            after_two_pages()
    return hits


def judge(name: str, got: Any, expected: Any) -> None:
    fine = got is None or sorted(got) == sorted(expected)
    say(
        "fine" if fine else "BAD ",
        name,
        ""
        if fine
        else f"| missing {sorted(set(expected) - set(got))}, not of the cut {sorted(set(got) - set(expected))}, "
        f"repeated {sorted({hit for hit in got if got.count(hit) > 1})}",
    )
    if not fine:
        bugs.append(name)


def buckets(names: Any, aggs: Any) -> Any:
    status, reply = c.call(0, "POST", f"/{names}/_search?freshness=latest", {"size": 0, "aggs": {"a": aggs}})
    return reply["aggregations"]["a"]["buckets"] if status == 200 else None


with Cluster(1, "512m") as c:
    every = [hit for day in "123" for hit in fill("logs-" + day, {}, [{}] * 4)]
    judge(
        "the oldest index of a pattern is deleted between pages",
        pages("logs-*", ["_doc"], lambda: c.call(0, "DELETE", "/logs-1")),
        every,
    )

    every = [hit for day in "123" for hit in fill("days-" + day, {}, [{}] * 4)]
    c.call(0, "PUT", "/days-2/_alias/current")
    move = {
        "actions": [
            {"remove": {"index": "days-2", "alias": "current"}},
            {"add": {"index": "days-3", "alias": "current"}},
        ]
    }
    judge(
        "an alias that is left out moves between pages",
        pages("days-*,-current", ["_doc"], lambda: c.call(0, "POST", "/_aliases", move)),
        [hit for hit in every if "days-2" not in hit],
    )

    every = fill(
        "events-1", {"at": {"type": "date_nanos" if control else "date"}}, [{"at": "2024-01-01T00:00:00Z"}]
    ) + fill(
        "events-2",
        {"at": {"type": "date_nanos"}},
        [{"at": f"2024-01-02T00:00:00.00{i // 3}{i}00Z"} for i in range(1, 9)],
    )
    for order in ("desc", "asc"):
        judge(
            f"pages by a date that is a date_nanos in a later index, {order}",
            pages("events-*", [{"at": order}, "_doc"]),
            every,
        )

    fill(
        "orders",
        {"discount": {"type": "scaled_float", "scaling_factor": 100}, "country": {"type": "keyword"}},
        [
            {"discount": 0, "country": "DE"},
            {"discount": 0 if control else None, "country": "FR"},
            {"discount": 5, "country": "IT"},
        ],
    )
    got = buckets(
        "orders", {"terms": {"field": "discount", "missing": 0}, "aggs": {"b": {"terms": {"field": "country"}}}}
    )
    judge(
        "buckets below terms of a scaled_float with missing",
        got and [f"{a['key']:g} {b['key']}" for a in got for b in a["b"]["buckets"]],
        ["0 DE", "0 FR", "5 IT"],
    )

    fill(
        "prices-1",
        {"price": {"type": "scaled_float", "scaling_factor": 100}, "country": {"type": "keyword"}},
        [{"price": 2.5, "country": "DE"}],
    )
    fill(
        "prices-2",
        {"price": {"type": "scaled_float", "scaling_factor": 100 if control else 1000}, "country": {"type": "keyword"}},
        [{"price": 2.5, "country": "FR"}],
    )
    got = buckets("prices-*", {"terms": {"field": "price"}, "aggs": {"b": {"terms": {"field": "country"}}}})
    judge(
        "buckets below terms of a scaled_float with two factors",
        got and [f"{a['key']:g} {b['key']}" for a in got for b in a["b"]["buckets"]],
        ["2.5 DE", "2.5 FR"],
    )
print("BUG: " + "; ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
