"""A cursor over the catalog lists tables as they are at its second run, and not as they were when it was opened.

After its first rows one index is deleted and another is made. With `control` no subquery fails, so there is no second run.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end, must

LARGE = 20 if "control" in sys.argv else 2_000_000_000
GUARDED = f"""(SELECT bool_and(CASE WHEN (SELECT n < 9) THEN (SELECT max(n * m) FROM (VALUES (2), (3)) b (m)) > 0 END)
               FROM (VALUES (1), ({LARGE})) a (n))"""
LISTED = (
    "index_name::text FROM cutline.cuts" if "cuts" in sys.argv else "table_name::text FROM information_schema.tables"
)
QUERY = f"""SELECT generate_series(1, 60000), repeat('x', 500) UNION ALL
            SELECT 0, {LISTED} WHERE {GUARDED}"""


def rows(pg: Pg, sql: str) -> list[list[str]]:
    answer = pg.query(sql)
    if isinstance(answer, str):
        end(f"could not stage: {answer}", 2)
    return list(answer)


with Cluster(1) as c:
    c.create("earlier", 1, {"id": "long"}, replicas=0)
    reader = Pg(c, 0)
    rows(reader, f"BEGIN; DECLARE p CURSOR FOR {QUERY}; FETCH 5000 FROM p")
    must("delete", c.call(0, "DELETE", "/earlier"))
    c.create("later", 1, {"id": "long"}, replicas=0)
    rest = reader.query("FETCH ALL FROM p")
    if isinstance(rest, str):
        say("an error, and no wrong row:", rest)
    elif (names := [name for number, name in rest if number == "0"]) != ["earlier"]:
        end(f"BUG: the cursor lists {names}, and there was only ['earlier'] when it gave its first rows", 1)
end("ok", 0)
