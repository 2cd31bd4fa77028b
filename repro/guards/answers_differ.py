"""Answers follow PostgreSQL 15, and a load or a write keeps its values. These cases give other rows or values without a word, or a false error, or never end.
One line a case, numbered by its kind. A refusal is right only where a case expects it.
Causes come from reading, and line numbers are 2b570f3's."""

import base64
import os
import subprocess
import zlib
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, brief

TABLES: dict[str, tuple] = {
    "firms": (
        {"id": "integer", "land": "keyword", "stars": "integer", "trades": "keyword"},
        [
            (1, "DE", 5, "zinc,bolts,nuts"),
            (2, "DE", 4, "wire,glue"),
            (3, "FR", 2, "tape,axles,rope"),
            (4, "US", 2, "sand"),
        ],
    ),
    "bills": ({"id": "integer", "firm": "integer", "cents": "long"}, [(i, 1 + i % 3, i * 37 % 101) for i in range(24)]),
    "parts": ({"id": "integer", "code": "keyword"}, [(i, f"p{i}") for i in range(50_000)]),
}
# The rows are those that PostgreSQL 15 gave.
STATEMENTS: list[tuple] = [
    # 1. Shape.lifted makes two parameters of one repeated literal. The selected expression then no longer matches its key, and is computed again.
    (
        "1 subtotals of a ROLLUP over a CASE get another band's label",
        "SELECT CASE WHEN stars >= 4 THEN 'good' ELSE 'poor' END, stars, count(*) FROM firms GROUP BY ROLLUP (CASE WHEN stars >= 4 THEN 'good' ELSE 'poor' END, stars) ORDER BY 1, 2, 3",
        [
            ["good", "4", "1"],
            ["good", "5", "1"],
            ["good", None, "2"],
            ["poor", "2", "2"],
            ["poor", None, "2"],
            [None, None, "4"],
        ],
    ),
    # 2. Decorrelator:82-85 drops a sort that has no LIMIT of its own. The standard allows that, but PostgreSQL keeps the order, and so does an uncorrelated query here.
    (
        "2 the first row of a sorted, correlated subquery",
        "SELECT id, (SELECT cents FROM (SELECT cents FROM bills WHERE firm = f.id ORDER BY cents DESC) q LIMIT 1) FROM firms f ORDER BY 1",
        [["1", "70"], ["2", "97"], ["3", "94"], ["4", None]],
    ),
    (
        "2 string_agg over a sorted, correlated subquery",
        "SELECT (SELECT string_agg(cents::text, ' ') FROM (SELECT cents FROM bills WHERE firm = f.id ORDER BY cents) q) FROM firms f WHERE id = 1",
        [["0 10 20 30 40 50 60 70"]],
    ),
    # 3. The first rows are not the input's first. A correlated LIMIT sorts by every column (Node:136-142), and DISTINCT ON by its keys alone (SelectBinder:235).
    (
        "3 the first piece of a split text",
        "SELECT id, (SELECT t FROM unnest(string_to_array(trades, ',')) t LIMIT 1) FROM firms ORDER BY 1",
        [["1", "zinc"], ["2", "wire"], ["3", "tape"], ["4", "sand"]],
    ),
    (
        "3 DISTINCT ON over a sorted subquery",
        "SELECT * FROM (SELECT DISTINCT ON (firm) firm, cents FROM (SELECT * FROM bills ORDER BY firm, cents DESC) q) r ORDER BY 1",
        [["1", "70"], ["2", "97"], ["3", "94"]],
    ),
    # 4. SelectBinder:83-95 expands before DISTINCT ON. PostgreSQL expands after it, if the function is no sort key.
    (
        "4 DISTINCT ON drops the rows of unnest",
        "SELECT count(*) FROM (SELECT DISTINCT ON (land) land, unnest(string_to_array(trades, ',')) FROM firms ORDER BY land, stars DESC) q",
        [["7"]],
    ),
    # 5. Keys of grouping sets are compared as typed expressions (GroupingSets:36,50). So two copies are one key, and an implied cast matches a written one.
    (
        "5 HAVING reads a cast key in place of the bare column",
        "SELECT stars::bigint, stars, count(*) FROM firms GROUP BY ROLLUP (1, 2) HAVING stars > 4::bigint ORDER BY 1, 2",
        [["5", "5", "1"]],
    ),
    (
        "5 a column that is rolled up under two names",
        "SELECT land AS a, land AS b, count(*) FROM firms WHERE id = 3 GROUP BY ROLLUP (a, b) ORDER BY 1, 2",
        [["FR", "FR", "1"], ["FR", None, "1"], [None, None, "1"]],
    ),
    # 6. Moments:77-78 subtracts rounded means.
    (
        "6 the variance of large, close doubles is off in its fifth digit",
        "SELECT round(var_pop(1700000000000::float8 + x)::numeric, 8) FROM (VALUES (0), (1), (3), (8)) v (x)",
        [["9.50000000"]],
    ),
    # 7. An internal error: the sort key reads the recursive query, though no arm of the UNION does.
    (
        "7 a NullPointerException in WITH RECURSIVE",
        "WITH RECURSIVE up (id) AS (SELECT id FROM firms UNION ALL SELECT 9 ORDER BY (SELECT max(id) FROM up)) SELECT * FROM up",
        "ERROR 0A000",
    ),
    # 8. PredicatePushdown:298 keeps a guard that can itself fail above the function that it guards.
    (
        "8 generate_series fails on a row that WHERE drops",
        "SELECT count(*) FROM firms, generate_series(1, 6, stars - 2) g WHERE 10 / stars < 5",
        [["5"]],
    ),
    # 9. Correct statements are blamed, where 0A000 is promised.
    ("9 array_position with a start", "SELECT array_position(ARRAY[7, 8, 7], 7, 2)", [["3"]]),
    (
        "9 grouping() in a subquery",
        "SELECT (SELECT grouping(land)) FROM firms GROUP BY ROLLUP (land) ORDER BY 1",
        [["0"], ["0"], ["0"], ["1"]],
    ),
    # 10. Rare corners.
    (
        "10 ntile whose first argument is NULL (WindowFunction:52)",
        "SELECT ntile(nullif(id, 1)) OVER (ORDER BY id) FROM firms ORDER BY id",
        [[None], ["1"], ["1"], ["2"]],
    ),
    ("10 an escaped quote in a number's template (NumberTemplate:17)", 'SELECT to_char(19, \'99"\\""\')', [[' 19"']]),
    # 18. Unnester:51-55 expands on the left's rows even if the function reads none of them. PostgreSQL takes under 0.1 s, as for 19.
    (
        "18 a function on the right of a join is run for each row on the left",
        "SELECT count(*) FROM parts JOIN generate_series(1, 50000) g ON g = id",
        [["49999"]],
    ),
    # 19. FromBinder:218 joins the subquery to the product of both sides, and not to the side that it reads. The join is then on TRUE.
    (
        "19 a join's key that holds IN (subquery) is no key",
        "SELECT count(*) FROM parts a JOIN parts b ON a.id = CASE WHEN b.id IN (SELECT id FROM firms) THEN -1 ELSE b.id END",
        [["49996"]],
    ),
]
# One row: n is 1, and v is the instant 2024-10-27 00:30 UTC.
PARQUET = zlib.decompress(
    base64.b64decode(
        "eNptUMtqwzAQnAjV6JBADVlhgQ4mYOMWY9KkycmXlhx7CDkHSm25NH2kEBN/Rf8tv9RVQmkKFYuYGTS7s1rerW4IpKifk2AQUADIfg8As0sansnKYndoX5MAJEw5QzRw+/rNVY9t/dJ8"
        "PJFkPUHU2yYjkPSoS4YPX6HN4Y8Wxpo8hWU3wfA7Elroa12kqoykH3m6NbIzFoYwlnwawczb5cneHe0TPU/nZaR+ov0ibvOP+redXmuRKu2QZQveZXEfd82u3Xxu425SjItxnFX7zbuL"
        "3ey2rqpm6p6vTG4BLlxwuiV/3zcBNS9/"
    )
)
SAMPLE = range(10_000)
# The name, the file's ending and content, the zone of the machine that loads it, a query, and the values that the file has.
FILES: list[tuple] = [
    # 11. The guessed mapping lacks "coerce": false, so where fields coerce by default, the index cuts what it used to reject.
    (
        "11 a price after the sample loses its cents",
        "csv",
        "n,v\n" + "".join(f"{i},20\n" for i in SAMPLE) + "-1,19.99\n",
        "UTC",
        "SELECT v FROM %s WHERE n = -1",
        [["19.99"]],
    ),
    # 12. Cells.toJson sends digits in a date column as a number, which counts milliseconds.
    (
        "12 a date without dashes lands in 1970",
        "csv",
        "n,v\n" + "".join(f"{i},2024-01-05\n" for i in SAMPLE) + "-1,20240106\n",
        "UTC",
        "SELECT v::date FROM %s WHERE n = -1",
        [["2024-01-06"]],
    ),
    # 13. CsvRows reads .tsv by the rules of CSV. COPY's own tab-separated format has no quoting.
    (
        "13 two quotes in a .tsv swallow the rows between them",
        "tsv",
        'n\tv\n1\t"Jumbo hose\n2\tclamp\n3\tpipe 7"\n4\tvalve\n',
        "UTC",
        "SELECT count(*) FROM %s",
        [["4"]],
    ),
    # 14. ParquetRows:85,105-106 takes times as the driver gives them, by way of this machine's zone.
    (
        "14 a Parquet instant moves by an hour if it is loaded in Berlin",
        "parquet",
        PARQUET,
        "Europe/Berlin",
        "SELECT v::timestamp FROM %s",
        [["2024-10-27 00:30:00"]],
    ),
]
# The name, the fields, a document, an update of it, a query, and what the writes mean.
DOCUMENTS: list[tuple] = [
    # 15. DateFormats:126-138 drops parts of a date that it has parsed.
    (
        "15 every quarter is 1 January",
        {"v": {"type": "date", "format": "yyyy-'Q'Q"}},
        {"v": "2024-Q3"},
        None,
        "SELECT v::timestamp FROM %s",
        [["2024-07-01 00:00:00"]],
    ),
    # 16. DateFormats:91 has the weeks of Locale.ROOT, which begin on Sunday.
    (
        "16 an ISO week date is eight days early",
        {"v": {"type": "date", "format": "YYYY-'W'ww-e"}},
        {"v": "2021-W01-1"},
        None,
        "SELECT v::timestamp FROM %s",
        [["2021-01-04 00:00:00"]],
    ),
    # 17. Patch merges by spelling, and DocumentParser:285-291 notices a field that is given twice only if neither is null.
    (
        "17 an update to null answers 200 and leaves the value",
        {"bank": {"properties": {"iban": {"type": "keyword"}}}},
        {"bank": {"iban": "DE01"}},
        {"bank.iban": None},
        'SELECT "bank.iban" FROM %s',
        [[None]],
    ),
]


def rows(c: Cluster, query: str) -> Any:
    session = Pg(c, 0)
    session.query("SET cutline.freshness = latest; SET statement_timeout = '8s'")
    return session.query(query)


def load(c: Cluster, index: str, ending: str, content: str | bytes, zone: str, query: str) -> Any:
    path = f"{SCRATCH}/{index}-{PORT}.{ending}"
    with open(path, "wb") as f:
        f.write(content if isinstance(content, bytes) else content.encode())
    code = subprocess.run(
        [f"{PRODUCT}/bin/cutline", "load", index, path, "--http", c.nodes[0]["http"], "--shards", "1"],
        env=dict(os.environ, TZ=zone),
        capture_output=True,
    ).returncode
    os.remove(path)
    return f"REFUSED with exit code {code}" if code else rows(c, query % index)


def write(c: Cluster, index: str, fields: dict, document: dict, update: dict | None, query: str) -> Any:
    steps = [
        ("PUT", "", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": fields}}),
        ("PUT", "/_doc/1", document),
    ]
    for method, path, body in steps + [("POST", "/_update/1", {"doc": update})] * bool(update):
        status, reply = c.call(0, method, "/" + index + path, body)
        if status not in (200, 201):
            return "REFUSED with 400" if status == 400 else brief((status, reply))
    return rows(c, query % index)


with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    for name, (fields, data) in TABLES.items():
        c.create(name, 3, fields, replicas=0)
        c.load(name, len(data), lambda i: dict(zip(fields, data[i], strict=False)))
        if rows(c, f"SELECT count(*) FROM {name}") != [[str(len(data))]]:
            print("could not load")
            raise SystemExit(2)
    results = [(name, expected, rows(c, query)) for name, query, expected in STATEMENTS]
    results += [(name, expected, load(c, f"file{i}", *case)) for i, (name, *case, expected) in enumerate(FILES)]
    results += [(name, expected, write(c, f"doc{i}", *case)) for i, (name, *case, expected) in enumerate(DOCUMENTS)]
wrong = 0
for name, expected, got in results:
    refused_as_expected = expected == "ERROR 0A000" and str(got).startswith("ERROR 0A000")
    verdict = "ok     " if got == expected or refused_as_expected else "WRONG  "
    wrong += verdict == "WRONG  "
    print(verdict, f"{name}: expected {expected}, got {str(got)[:200]}")
print(f"BUG: {wrong} of {len(results)} cases differ" if wrong else "ok")
raise SystemExit(1 if wrong else 0)
