"""Documents lie around changes of the clocks. Each local day, week and month must have those that Python's zoneinfo gives it: in SQL, a join, a view,
a nested table and a search, at the newest cut, at a named one, and in a restored snapshot, whose sources are rebuilt from their columns."""

import collections
import json
import os
from datetime import UTC, date, datetime, timedelta
from typing import Any
from zoneinfo import ZoneInfo

from lib import SCRATCH, Cluster, Pg, say
from lib.verdict import end, must

CHANGES = {
    "Europe/Berlin": ["2024-03-31", "2024-10-27"],
    "America/St_Johns": ["2024-03-10", "2024-11-03"],
    "America/Santiago": ["2024-04-07", "2024-09-08"],  # skips midnight
    "America/Havana": ["2024-03-10", "2024-11-03"],  # also repeats it
    "America/Asuncion": ["2023-10-01"],  # skips the start of a month
    "Australia/Lord_Howe": ["2024-04-07", "2024-10-06"],  # by half an hour
    "Pacific/Apia": ["2011-12-30"],  # skips a day
    "Asia/Kathmandu": ["1986-01-01", "1970-01-01"],
}
TIMES = [
    (datetime.fromisoformat(day).replace(tzinfo=UTC) + timedelta(minutes=15 * step, milliseconds=early)).astimezone(
        ZoneInfo(zone)
    )
    for zone, days in CHANGES.items()
    for day in days
    for step in range(-200, 300)
    for early in (0, -1)
]
wrong: list[str] = []


def document(number: int) -> dict[str, Any]:
    at = TIMES[number].isoformat(timespec="milliseconds")
    return {"at": at, "key": f"k{number % 7}", "lines": [{"at": at}], "unmapped": at}


def expect(what: str, got: Any, right: Any) -> None:
    if got != right:
        wrong.append(what)
        say(what, "gave", str(got)[:300], "and not", str(right)[:300])


def start_of(unit: str, day: date) -> date:
    return {"day": day, "week": day - timedelta(days=day.weekday()), "month": day.replace(day=1)}[unit]


def check(c: Cluster, zone: str, index: str, cut: str) -> None:
    def search(body: dict[str, Any]) -> Any:
        path = f"/{index}/_search" + (f"?cut={cut}" if cut else "")
        return c.call(0, "POST", path, {"size": 0, "track_total_hits": True, **body})[1]

    where = f"{zone}, {index} {cut}:"
    link = Pg(c, 0)
    link.query(f"SET TIME ZONE '{zone}'; SET cutline.cut = '{cut}'")
    days = [time.astimezone(ZoneInfo(zone)).date() for time in TIMES]
    late = f"(SELECT unmapped AS at FROM {index}) AS late"
    tables = [index, f'"{index}.lines"', f"{index} JOIN keys USING (key)", late, "saved"]
    for unit in "day", "week", "month":
        right = sorted([str(day), str(n)] for day, n in collections.Counter(start_of(unit, d) for d in days).items())
        for table in tables:
            query = f"SELECT date_trunc('{unit}', at)::date, count(*) FROM {table} GROUP BY 1 ORDER BY 1"
            expect(f"{where} {query}", link.query(query), right)
        for interval in [{"calendar_interval": unit}] + [{"fixed_interval": "1d"}] * (unit == "day"):
            histogram = {"field": "at", "time_zone": zone, "format": "yyyy-MM-dd", "min_doc_count": 1, **interval}
            buckets = search({"aggs": {"h": {"date_histogram": histogram}}})["aggregations"]["h"]["buckets"]
            counts = [(bucket["key_as_string"], bucket["doc_count"]) for bucket in buckets]
            if "fixed_interval" in interval:
                # It begins a bucket at each midnight, so a day that has two of those has two.
                counts = sorted({(key, sum(n for other, n in counts if other == key)) for key, _ in counts})
            expect(f"{where} {histogram}", [[key, str(n)] for key, n in counts], right)
    for day in {date.fromisoformat(d) + timedelta(days=step) for d in CHANGES[zone] for step in (-1, 0, 1)} & set(days):
        for table in tables:
            for test in f"at::date = '{day}'", f"date_trunc('day', at) = date_trunc('day', timestamptz '{day} 12:00')":
                query = f"SELECT count(*) FROM {table} WHERE {test}"
                expect(f"{where} {query}", link.query(query), [[str(days.count(day))]])
        noon = f"{day}T12:00||"
        for unit, text in ("day", str(day)), ("day", noon + "/d"), ("week", noon + "/w"), ("month", noon + "/M"):
            first = start_of(unit, day)
            within, later = sum(start_of(unit, d) == first for d in days), sum(start_of(unit, d) > first for d in days)
            for bounds, count in ({"gte": text, "lte": text}, within), ({"gt": text}, later):
                plain, nested = ({"range": {field: {**bounds, "time_zone": zone}}} for field in ("at", "lines.at"))
                for found in plain, {"nested": {"path": "lines", "query": nested}}:
                    expect(f"{where} {found}", search({"query": found})["hits"]["total"]["value"], count)


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
with Cluster(1, "768m", f"-Dcutline.cores=2 -Dcutline.snapshot_root={SCRATCH}/snapshots") as c:
    c.create("t", 2, {"at": "date", "key": "keyword"}, replicas=0)
    lines = {"type": "nested", "properties": {"at": {"type": "date"}}}
    must("the nested field", c.call(0, "PUT", "/t/_mapping", {"properties": {"lines": lines}}))
    c.create("keys", 1, {"key": "keyword"}, replicas=0)
    c.load("keys", 7, lambda i: {"key": f"k{i}"})
    c.load("t", len(TIMES), document)
    must("the late field", c.call(0, "PUT", "/t/_mapping", {"properties": {"unmapped": {"type": "date"}}}))
    author = Pg(c, 0)
    author.query("SET TIME ZONE 'Asia/Tokyo'")
    author.query("CREATE VIEW saved AS SELECT at FROM t")
    author.query("CREATE VIEW since AS SELECT at FROM t WHERE at >= '2024-10-27'")
    must("the cut", c.call(0, "PUT", "/_cuts/then", {"indices": ["t", "keys"]}))
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/s?wait_for_completion", {"indices": "t"}))
    renamed = {"rename_pattern": "t", "rename_replacement": "restored"}
    must("the restore", c.call(0, "POST", "/_snapshot/r/s/_restore?wait_for_completion", renamed))
    c.green()
    since = sum(time >= datetime(2024, 10, 27, tzinfo=ZoneInfo("Asia/Tokyo")) for time in TIMES)
    for zone in CHANGES:
        for index, cut in ("t", ""), ("t", "then"), ("restored", ""):
            check(c, zone, index, cut)
        rows = c.sql(0, "SELECT count(*) FROM since", time_zone=zone)[1]["rows"]
        expect(f"{zone}: a view's literal", rows, [[since]])
    for number, source in c.sql(0, "SELECT _id, _source FROM restored")[1]["rows"]:
        expect(f"the source of {number}", source, json.dumps(document(int(number))))
end(*((f"BUG: {len(wrong)} answers are wrong, such as {wrong[0]}", 1) if wrong else ("ok", 0)))
