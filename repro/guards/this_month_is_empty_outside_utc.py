"""A document of this very moment belongs to this day and this month, in any session's zone. PostgreSQL says so for a timestamptz column.
But a date field is truncated in UTC, and now() in the session's zone, so outside UTC the two never meet. pgjdbc always sends its JVM's zone."""

from lib import Cluster, Pg, say

NOON = "2027-01-15T12:00:00Z"
with Cluster(1, "512m") as c:
    c.create("orders", 1, {"at": "date"}, replicas=0)
    c.load("orders", 1, lambda _: {"at": NOON})
    wrong = []
    for zone in "UTC", "Europe/Berlin", "America/New_York":
        link = Pg(c, 0)
        link.query(f"SET cutline.freshness = latest; SET TIME ZONE '{zone}'")
        if link.query("SELECT count(*) FROM orders") != [["1"]]:
            print("could not load")
            raise SystemExit(2)
        for unit in "day", "month":
            rows = link.query(
                f"SELECT count(*) FROM orders WHERE date_trunc('{unit}', at) = date_trunc('{unit}', timestamptz '{NOON}')"
            )
            say(zone, unit, rows)
            if rows != [["1"]]:
                wrong.append(f"{unit} in {zone}")
print("BUG: the document is not of its own " + ", ".join(wrong) if wrong else "ok")
raise SystemExit(bool(wrong))
