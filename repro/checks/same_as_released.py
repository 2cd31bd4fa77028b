"""Sends the same requests to this build and to the last release, and compares their answers byte for byte (P1, Q18, Q30, U5).

    rows      every type of field through scans and joins: as text, binary, COPY and JSON, under several settings
    changes   statements that have run often, after a change of their values, zone, mapping, alias, view or index
    totals    sums that overflow or are inexact, through each shape of join, often enough for aids to be built
    groups    many rows in few groups, distinct counts and percentiles, beside rewrites and deletes
    growth    statements that were brief, and then are huge, slow or fail

Further arguments are flags for this build's nodes."""

import itertools
import json
import random
import re
import struct
import sys
import time
from collections.abc import Callable
from typing import Any

import lib
from lib import PORT, SCRATCH, Cluster, Pg, say
from lib.history import built
from lib.verdict import end

TEXTS = [
    "",
    " ",
    "a",
    "a\tb\nc\\d\r",
    'q"u,o',
    "\\N",
    "\\.",
    "NULL",
    "é😀\u2028\uffff",
    "\x01\x1f\x7f",
    "{x}",
    "z" * 300,
]
REALS = [0.0, -0.0, 0.1, 4.5, -3.0, 1e-5, 1e15, 1e16, 123456789.125, 5e-324, 1e23, 2.0**-44]
DATES = [0, -1, 1, 1711846800000, 1729990799999, -62135596800000, 253402300799999, -(2**41), 1700000000120]
FIELDS: dict[str, tuple[dict[str, Any], list[Any]]] = {
    "kw": ({"type": "keyword"}, TEXTS),
    "tx": ({"type": "text"}, TEXTS),
    "lg": ({"type": "long"}, [0, -1, 9, 10, 99999999, 10**8, 2**63 - 1, -(2**63), 10**18, -(2**31) - 1]),
    "it": ({"type": "integer"}, [0, -7, 2**31 - 1, -(2**31), 1000]),
    "sh": ({"type": "short"}, [0, -32768, 32767]),
    "db": ({"type": "double"}, REALS),
    "fl": ({"type": "float"}, [*REALS[:9], 16777216.0]),
    "sc": ({"type": "scaled_float", "scaling_factor": 100}, [0, -0.05, 19.99, 100, 1e12]),
    "bo": ({"type": "boolean"}, [True, False]),
    "dt": ({"type": "date"}, DATES),
    "dn": ({"type": "date_nanos"}, ["2024-03-31T01:00:00.123456Z", "1970-01-01T00:00:00Z"]),
    "ip": ({"type": "ip"}, ["192.0.2.1", "2001:db8::1"]),
    "ar": ({"type": "keyword", "meta": {"array": "true"}}, [[], TEXTS[:6], ["a"]]),
}
SETTINGS = [
    "TimeZone = 'UTC'",
    "TimeZone = 'Europe/Amsterdam'",
    "TimeZone = 'Asia/Kathmandu'",
    "extra_float_digits = 0",
]
JOIN = "FROM f JOIN d ON f.k = d.k"
differences: list[str] = []
compared = 0


class Session(Pg):
    def raw(self) -> list[bytes]:
        """Rows and tags, or only the SQLSTATE. COPY's data is given by the line."""
        messages, copied = [], b""
        while (head := self.f.read(5))[:1] != b"Z":
            body = self.f.read(struct.unpack("!I", head[1:])[0] - 4)
            if head[:1] == b"E":
                messages += [part for part in body.split(b"\0") if part[:1] == b"C"]
            elif head[:1] == b"d":
                copied += body
            elif head[:1] in b"DC":
                messages.append(body)
        self.f.read(1)
        if messages and re.fullmatch(rb"C\w{5}", messages[-1]):
            return messages[-1:]
        return messages + copied.splitlines(keepends=True)

    def simple(self, query: str) -> list[bytes]:
        self.send(b"Q", query.encode() + b"\0")
        return self.raw()

    def prepared(self, query: str, params: list[Any], binary: bool = False, pages: int = 0) -> list[bytes]:
        """Each text is parsed once, under a name. The first rows are fetched in so many pages of seven."""
        name, known = f"s{abs(hash(query))}\0".encode(), self.__dict__.setdefault("known", set())
        if name not in known:
            self.send(b"P", name + query.encode() + b"\0\0\0")
            self.send(b"S")
            if refusal := self.raw():
                return refusal
            known.add(name)
        texts = [None if value is None else str(value).encode() for value in params]
        values = b"".join(struct.pack("!i", -1 if v is None else len(v)) + (v or b"") for v in texts)
        self.send(b"B", b"\0" + name + struct.pack("!hh", 0, len(params)) + values + struct.pack("!hh", 1, binary))
        for count in [7] * pages + [0]:
            self.send(b"E", b"\0" + struct.pack("!I", count))
        self.send(b"S")
        return self.raw()


def compare(what: str, ask: Callable[[Cluster, Session], Any], node: int = 0) -> None:
    global compared
    answers = [ask(old, sessions[0]), ask(new, sessions[1 + node])]
    was, now = (answer if "ORDER BY" in what else sorted(answer, key=repr) for answer in answers)
    compared += 1
    if was != now:
        differences.append(what)
        say(
            "DIFFERS",
            what,
            len(was),
            len(now),
            str([pair for pair in zip(was, now, strict=False) if pair[0] != pair[1]][:1])[:600],
        )


def over_http(cluster: Cluster, query: str, params: list[Any], node: int = 0) -> list[Any]:
    status, reply = cluster.sql(node % len(cluster.nodes), query, params=params)
    return [json.dumps(row) for row in [reply["columns"], *reply["rows"]]] if status == 200 else [status]


def on_both(method: str, path: str, body: Any = None) -> None:
    compare(f"{method} {path}", lambda cluster, _: [cluster.call(0, method, path, body)[0]])


def in_all_sessions(statement: str) -> None:
    for session in sessions:
        session.simple(statement)


def make(index: str, count: int, seed: int, key: str = "keyword", fields: Any = FIELDS) -> None:
    mapping = {name: field[0] for name, field in fields.items()} | {"k": {"type": key}, "n": {"type": "long"}}
    on_both("PUT", f"/{index}", {"settings": {"number_of_shards": 2 + seed % 3}, "mappings": {"properties": mapping}})
    write(index, range(count), seed)


def write(index: str, numbers: range, seed: int) -> None:
    lot = random.Random(seed)
    docs = [
        (str(i) + r"\u00e9" * (i % 2), {"k": lot.randrange(300), "n": i, "late": i % 7} | values)
        for i in numbers
        for values in [{name: lot.choice([*field[1], None]) for name, field in FIELDS.items()}]
    ]
    for cluster in old, new:
        status, reply = cluster.bulk(0, index, docs)
        if status != 200 or reply["errors"]:
            end(f"could not stage: {str(reply).partition('reason')[2][:300]}", 2)
        cluster.call(0, "POST", "/_refresh")


def rows() -> None:
    queries = [
        query.replace("X", name)
        for name in [*FIELDS, "_id", "k"]
        for query in (
            "SELECT X FROM f",
            f"SELECT f.X, d.X {JOIN} WHERE d.bo",
            "SELECT d.X, f.X, d.X FROM f LEFT JOIN d ON f.k = d.k WHERE f.it = 0",
            f"SELECT f.X, d.X {JOIN} WHERE d.it = 0 ORDER BY f.n DESC, d._id LIMIT 40",
            f"SELECT d.X::text, count(*) {JOIN} GROUP BY 1",
        )
    ] + [f"SELECT * {JOIN} WHERE d.sh = 0", "SELECT _source FROM d"]
    for turn, setting in enumerate(SETTINGS):
        in_all_sessions(f"SET {setting}")
        for at, query in enumerate(queries):
            node, what = (turn + at) % 3, f"{setting}: {query}"
            compare(f"text, {what}", lambda _, session: session.simple(query), node)
            compare(f"binary, {what}", lambda _, session: session.prepared(query, [], True), node)
            copy = f"COPY ({query}) TO STDOUT {['', '(FORMAT csv, HEADER)', '(NULL a)', '(FORMAT csv)'][turn]}"
            compare(f"{setting}: {copy}", lambda _, session: session.simple(copy), node)
            if turn % 2 == 0:
                compare(f"JSON, {query}", lambda cluster, _: over_http(cluster, query, [], node))
        write("f", range(turn, 2000, 9), 10 + turn)
        write("d", range(turn, 400, 9), 20 + turn)


def changes() -> None:
    days, numbers = ["2024-03-31", "1970-01-01", "2024-10-27 02:30", None], [0, 1000, -7, None, 2**31 - 1]
    texts: list[Any] = ["a", "", "a%", "%", "_", None, "NULL"]
    through = "FROM f JOIN dims d ON f.k = d.k"
    statements: list[tuple[str, list[list[Any]]]] = [
        (f"SELECT d.kw, count(*), sum(f.n) {through} WHERE d.it >= $1 AND f.dt >= $2 GROUP BY 1", [numbers, days]),
        (f"SELECT date_trunc('day', f.dt)::text, count(*) {through} WHERE d.kw = $1 GROUP BY 1", [texts]),
        (f"SELECT count(*) {through} WHERE f.dt::date = $1 AND d.kw LIKE $2", [["2024-10-27", "1969-12-31"], texts]),
        (f"SELECT f.n, d.n {through} WHERE d.it IN ($1, $2) ORDER BY 1, 2 LIMIT $3", [numbers, numbers, [0, 3, 900]]),
        (
            f"SELECT sum(f.n + $1), sum(f.n + $2) {through} WHERE d.it BETWEEN $3 AND $4",
            [[1, 2], [1, 2], *[numbers] * 2],
        ),
        (f"SELECT count(*) {through} WHERE d.it = $1 AND d.it = $2 AND f.it <> $3", [numbers] * 3),
        (f"SELECT count(*), sum(f.late), sum(d.late) {through} WHERE d.it > $1", [numbers]),
        (f"SELECT count(*) {through} WHERE match(d.tx, $1) AND f.dt < now() - interval '1 day'", [["a", "b q", ""]]),
        ("SELECT d.kw, count(*) FROM f JOIN chosen d ON f.k = d.k WHERE f.it = $1 GROUP BY 1", [numbers]),
        (f"SELECT count(*) FILTER (WHERE d.it > $1), sum(CASE WHEN f.kw = $2 THEN 1 END) {through}", [numbers, texts]),
        ("SELECT count(*), count(d.k) FROM f LEFT JOIN dims d ON f.k = d.k AND d.it = $1 AND f.it < $2", [numbers] * 2),
        (f"SELECT count(*) {through} WHERE ($1::int IS NULL OR d.it = $1) AND f.it NOT IN ($2, 5)", [numbers] * 2),
        (f"SELECT count(*) {through} WHERE d.it = ANY($1::int[])", [["{}", "{0}", "{0,NULL,-7}", None]]),
        (f"SELECT count(*) {through} WHERE $1::int <> 0 AND d.n < 9000 / $1::int", [numbers]),
        ("SELECT count(*) FROM f WHERE k NOT IN (SELECT k FROM dims WHERE it = $1) AND n >= $2", [numbers] * 2),
        ("SELECT count(*) FROM f, dims d WHERE f.n = $1 AND d.n = f.n AND d.db >= $2", [numbers, [0, 0.1, "NaN"]]),
        ("SELECT n FROM f WHERE _id = $1", [["0", "2", "4", "none", None]]),
        ("SELECT * FROM dims WHERE n < $1", [[3, 9]]),
    ]
    lot = random.Random(1)

    def ask_all(after: str) -> None:
        for text, choices in statements:
            for turn in range(18):
                params, inline = [lot.choice(values) for values in choices], text
                for place, value in enumerate(params):
                    literal = "NULL" if value is None else repr(value) if isinstance(value, str) else f"({value})"
                    inline = inline.replace(f"${place + 1}", literal)
                ways: list[Callable[[Cluster, Session], Any]] = [
                    lambda _, session: session.prepared(text, params),
                    lambda _, session: session.simple(inline),
                    lambda cluster, _: over_http(cluster, text, params, turn),
                ]
                compare(f"after {after}, way {turn // 3 % 3}: {text} {params}", ways[turn // 3 % 3], turn % 3)

    def move_alias(old_index: str, new_index: str) -> None:
        moves = [
            {verb: {"index": index, "alias": "dims"}} for verb, index in (("remove", old_index), ("add", new_index))
        ]
        on_both("POST", "/_aliases", {"actions": moves})

    def save_view(condition: str) -> None:
        on_both(
            "POST", "/_sql", {"query": f"CREATE OR REPLACE VIEW chosen AS SELECT k, kw FROM dims WHERE {condition}"}
        )

    on_both("PUT", "/d/_alias/dims")
    save_view("bo")
    ask_all("nothing")
    in_all_sessions("SET TimeZone = 'America/Los_Angeles'")
    ask_all("a new zone")
    for index in "fd":
        on_both("PUT", f"/{index}/_mapping", {"properties": {"late": {"type": "long"}}})
    save_view("NOT bo")
    ask_all("a new field and view")
    make("d2", 350, 3, fields=dict(reversed(FIELDS.items())) | {"late": ({"type": "double"}, [])})
    move_alias("d", "d2")
    ask_all("the alias moved")
    on_both("DELETE", "/f")
    make("f", 1500, 4)
    on_both("PUT", "/f/_mapping", {"properties": {"late": {"type": "integer"}}})
    ask_all("an index was made anew")
    on_both("DELETE", "/d")
    make("d", 300, 2, key="long")
    move_alias("d2", "d")
    ask_all("the key changed its type")


def totals() -> None:
    sources = [
        f"{JOIN} WHERE d.it >= 0",
        f"{JOIN} WHERE d.sh = 0 AND f.dt > '1970-01-01'",
        "FROM f LEFT JOIN d ON f.k = d.k AND d.sh = 0",
        "FROM f LEFT JOIN d ON f.k = d.k AND d.sh = 0 WHERE d.k IS NULL",
        "FROM f LEFT JOIN d ON f.k = d.k AND d.sh = 0 LEFT JOIN d e ON f.k = e._id WHERE 100 / (f.n + 1) >= 0",
        "FROM f JOIN d ON (f.it = d.it OR f.it IS NULL AND d.it IS NULL) WHERE d.n < 9",
    ]
    pivot = ", ".join(f"sum(CASE WHEN f.sh = {value} THEN X ELSE 0 END)" for value in (0, 1, 2, -32768, 32767))
    shapes = [
        "SELECT d.bo, count(X), sum(X), avg(X) ? GROUP BY 1",
        "SELECT sum(X), count(*) ?",
        "SELECT d.db, f.bo, sum(X), max(X) ? GROUP BY ROLLUP (1, 2) HAVING d.db <> 0 IS NOT FALSE",
        f"SELECT d.bo, {pivot} ? GROUP BY 1",
        "SELECT d.k, sum(X) ? GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT d.tx, sum(X) ? GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 2",
    ]
    for turn in range(6):
        for shape, source, field in itertools.product(shapes, sources, ("f.lg", "f.it", "f.sc")):
            query = shape.replace("?", source).replace("X", field)
            compare(query, lambda _, session: session.simple(query), turn % 3)
        write("f", range(turn, 2000, 30), 10 + turn)
        write("d", range(turn, 400, 30), 20 + turn)


def groups() -> None:
    lot = random.Random(3)
    keys = """f.kw; f.bo; f.sh; f.it; f.lg; f.k; f.sc; f.dt; f.n % 5 - 2; f.n / 9000; date_trunc('month', f.dt); f.ip
        ; extract(year FROM f.dt)::int; coalesce(f.kw, 'none'); f.sh IS NULL; f.late; CASE WHEN f.bo THEN f.sh END"""
    calls = """count(*); count(*); sum(f.n); sum(f.it); sum(f.lg); sum(f.sc); avg(f.sh); count(f.kw); min(f.lg); max(f.it); max(f.db) + 0
        ; min(f.sc); max(f.fl) + 0; count(DISTINCT f.n); count(DISTINCT f.lg); count(DISTINCT f.sh); count(DISTINCT f.it); sum(f.late)
        ; count(DISTINCT (f.n - 9000) * 4099); count(DISTINCT f.k); count(DISTINCT f.n) FILTER (WHERE f.bo); sum(DISTINCT f.sh)
        ; percentile_disc(0.3) WITHIN GROUP (ORDER BY f.n); percentile_cont(0.5) WITHIN GROUP (ORDER BY f.n); count(f.late)"""
    filters = """true; true; f.n > 99; f.n BETWEEN 64 AND 29000; f.it IS NOT NULL; f.lg IS NULL; f.n <> 70; f.dt >= '1970-01-01'
        ; f.sh IN (0, 32767); f.lg > -5; f.kw IS NOT NULL AND f.n < 39999; f.n < 0; f.n < 300; f.sc >= 0; f.late IS NULL; f.kw = 'a'"""
    sources = ["FROM f"] * 4 + [JOIN, f"{JOIN} AND d.bo", "FROM f LEFT JOIN d ON f.k = d.k AND d.sh = 0"]
    sources += ["FROM f RIGHT JOIN d ON f.k = d.k AND f.n < 900"]

    def some(choices: str, most: int) -> str:
        return ", ".join(dict.fromkeys(each.strip() for each in lot.sample(choices.split(";"), lot.randint(1, most))))

    def draw() -> str:
        source = lot.choice(sources)
        by = some(keys + "; d.kw; d.bo; d.sh" * 3 * ("JOIN" in source), 2)
        of_d = "; count(DISTINCT d.n); count(DISTINCT d.k); count(DISTINCT d.it)" * 3 * ("JOIN" in source)
        rest = f"{some(calls + of_d, 3)} {source} WHERE {some(filters, 1)}"
        grouped = [f"SELECT {by}, {rest} GROUP BY {form}" for form in (by, by, by, f"ROLLUP ({by})")]
        return lot.choice([f"SELECT {rest}", *grouped])

    for start in range(2000, 40_000, 9500):
        write("f", range(start, start + 9500), start)
    queries = [draw() for _ in range(250)]
    for turn in range(5):
        on_both("PUT", "/f/_mapping", {"properties": {"late": {"type": "long"}}})
        in_all_sessions(f"SET {SETTINGS[turn % 3]}")
        for query in queries:
            compare(query.replace("(ORDER BY", "(BY"), lambda _, session: session.simple(query), lot.randrange(3))
        write("f", range(turn, 41_000, 37), 10 + turn)
        write("d", range(turn, 400, 30), 20 + turn)
        on_both("POST", "/f/_delete_by_query?refresh", {"query": {"term": {"k": str(turn)}}})
        on_both("POST", "/_refresh")
        queries[turn::3] = [draw() for _ in queries[turn::3]]


def growth() -> None:
    wide = f"SELECT f.n, d.n, repeat(f.k, $2::int) {JOIN} WHERE f.n < $1"
    failing = f"SELECT f.n, 100 / (f.n - $2::int) {JOIN} WHERE f.n < $1"
    slow = "SELECT count(*) FROM f a, f b, f c WHERE a.n < $1 AND b.n < $1 AND c.n < $1 AND (a.n + b.n + c.n) % 7 = $2"
    in_all_sessions("SET statement_timeout = '4s'")
    for text, small, others in (
        (wide, [3, 1], [[2000, 1], [2000, 2000], [40, 100_000], [5, 2**30]]),
        (f"{wide} ORDER BY 1, 2", [3, 1], [[2000, 2000]]),
        (failing, [3, 9], [[2000, 1900], [2000, 5000]]),
        (slow, [2, 0], [[200, 1], [2000, 1]]),
    ):
        for params, pages, begins in itertools.product(others, (0, 3), ("", "BEGIN ISOLATION LEVEL REPEATABLE READ")):
            if text == slow and pages:
                continue
            in_all_sessions(begins)
            for turn in [small] * 14 + [params]:
                began = time.time()
                compare(
                    f"{begins} {text} {turn} {pages}", lambda _, session: session.prepared(text, turn, False, pages)
                )
                if time.time() - began > 12:
                    end(f"BUG: {text} {turn} outlasted its timeout", 1)
            in_all_sessions("ROLLBACK")
        for turn in [each for params in others for each in [small] * 14 + [params]]:
            compare(
                f"JSON {text} {turn}", lambda cluster, _: [] if turn == [2000, 1] else over_http(cluster, text, turn)
            )


QUICK = "-Dcutline.cores=2 -XX:TieredStopAtLevel=1"
with Cluster(3, "600m", f"-ea {QUICK} {' '.join(sys.argv[2:])}") as new:
    lib.PRODUCT, lib.PORT, lib.SCRATCH = built(), PORT + 50, SCRATCH
    with Cluster(1, "600m", QUICK) as old:
        sessions = [Session(old, 0), *(Session(new, node) for node in range(3))]
        make("f", 2000, 1)
        make("d", 400, 2)
        {"rows": rows, "changes": changes, "totals": totals, "groups": groups, "growth": growth}[sys.argv[1]]()
say(compared, "answers were compared")
end(*((f"BUG: {len(differences)} answers differ", 1) if differences else ("ok", 0)))
