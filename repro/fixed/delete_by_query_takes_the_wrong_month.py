"""Q26, W17: a search's dates and date math follow its `time_zone`, and `_delete_by_query` deletes only what matches.
docs/reference/documents.md says that `2024` and "2024-03" are a year and a month.

In a query, such a date ignores the `time_zone` and is taken for midnight in UTC. West of Greenwich that is still the month before.
So "delete March, in New York" deletes February and leaves March, and "delete 2024" deletes 2023. The answer is 200.
Such a date is also not rounded up to the end of its day for `gt`, `lte` and `term`, as every other date is.

The expected answers are those of OpenSearch 3.9. With the argument `control` the same dates are spelled with their first day.
"""

import json
import sys

from lib import Cluster, say

march, year = ("2024-03-01", "2024-01-01") if "control" in sys.argv else ("2024-03", "2024")
DOCS = {
    "jun23": "2023-06-15T12:00:00Z",
    "feb": "2024-02-15T12:00:00Z",
    "feb29_2330": "2024-02-29T23:30:00Z",
    "mar1": "2024-03-01T10:00:00Z",
    "mar15": "2024-03-15T12:00:00Z",
    "jan25": "2025-01-15T12:00:00Z",
}
CASES = [
    (
        "March in New York",
        {"gte": march + "||/M", "lte": march + "||/M", "time_zone": "America/New_York"},
        {"mar1", "mar15"},
    ),
    (
        "2024 in New York",
        {"gte": year + "||/y", "lte": year + "||/y", "time_zone": "America/New_York"},
        {"feb", "feb29_2330", "mar1", "mar15"},
    ),
    ("before March in Berlin", {"lt": march, "time_zone": "Europe/Berlin"}, {"jun23", "feb"}),
    ("gt March, with no zone", {"gt": march}, {"mar15", "jan25"}),
]
bugs = []
with Cluster(1, "512m") as c:
    c.create("orders", 1, {"at": "date"}, replicas=0)
    for name, bounds, expected in CASES:
        assert not c.bulk(0, "orders", [(i, {"at": at}) for i, at in DOCS.items()])[1]["errors"]
        status, _ = c.call(0, "POST", "/orders/_delete_by_query", {"query": {"range": {"at": bounds}}})
        gone = {i for i in DOCS if c.call(0, "GET", "/orders/_doc/" + i)[0] == 404}
        fine = gone == expected or (status == 400 and not gone)
        say(
            "fine" if fine else "BAD ",
            name,
            json.dumps(bounds),
            f"gave {status} and deleted {sorted(gone)}; it should delete {sorted(expected)}",
        )
        if not fine:
            bugs.append(f"{name} deleted {sorted(gone - expected)}")
print("BUG: " + "; ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
