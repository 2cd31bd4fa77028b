"""Replays the answers of join_check.py in SQLite or PostgreSQL, each over the writes that its cut holds."""

import collections
import datetime
import json
import re
import sqlite3
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from lib.postgres import Postgres
from lib.shop_queries import literal
from lib.shop_writes import FIELDS, Change, Doc

AFFINITY = {"long": "INTEGER", "integer": "INTEGER", "boolean": "INTEGER", "double": "REAL"}
IN_POSTGRES = {"keyword": "text", "long": "bigint", "double": "float8", "date": "timestamptz"}
History = dict[tuple[str, int, int], list[Change]]


class Answer(NamedTuple):
    seconds: float
    how: str
    query: str
    params: list[Any]
    cut: dict[str, Any]
    rows: list[list[Any]]


def truncate(unit: str, at: str | None) -> str | None:
    return at and (at[:10] if unit == "day" else at[:8] + "01") + "T00:00:00.000Z"


class Median(list[int]):
    def step(self, value: int | None) -> None:
        self.extend([] if value is None else [value])

    def finalize(self) -> int | None:
        return sorted(self)[(len(self) - 1) // 2] if self else None


def in_sqlite(query: str) -> str:
    query = query.replace("match(", "has(").replace("$", "?")
    query = query.replace("percentile_disc(0.5) WITHIN GROUP (ORDER BY ", "median(")
    query = query.replace("extract(month FROM o.at)", "CAST(substr(o.at, 6, 2) AS INTEGER)")
    if rollup := re.fullmatch(r"SELECT (\S+), (\S+), (.*) GROUP BY ROLLUP .*", query):
        a, b, rest = rollup.groups()
        sets = [f"{a}, {b}, {rest} GROUP BY 1, 2", f"{a}, NULL, {rest} GROUP BY 1", f"NULL, NULL, {rest}"]
        return " UNION ALL ".join(f"SELECT {each}" for each in sets)
    return query


def comparable(value: Any) -> str:
    """The same for a value of SQLite, of JSON and of PostgreSQL's text."""
    if value in ("t", "f") or isinstance(value, bool):
        value = int(value in ("t", True))
    text = repr(value) if value is None else str(value)
    if re.match(r"\d{4}-\d\d-\d\d[T ]", text):
        return str(datetime.datetime.fromisoformat(text))
    if re.fullmatch(r"-0|-?\d+\.\d+(?:[eE][-+]?\d+)?", text):
        return f"{round(float(text) + 1e-10, 7):.12g}"
    return text


class Replay:
    def __init__(self, history: History) -> None:
        self.history, self.db = history, sqlite3.connect(":memory:")
        self.applied: collections.Counter[tuple[str, int, int]] = collections.Counter()
        self.editions: dict[str, int] = {}
        self.db.create_function("date_trunc", 2, truncate, deterministic=True)
        self.db.create_function("has", 2, lambda text, word: word in (text or "").split(), deterministic=True)
        self.db.create_aggregate("median", 1, Median)  # type: ignore[arg-type]
        for table, fields in FIELDS.items():
            columns = ", ".join(f"{name} {AFFINITY.get(kind, 'TEXT')}" for name, kind in fields.items())
            self.db.execute(f"CREATE TABLE {table} (_id TEXT PRIMARY KEY, {columns})")
            for key in fields.keys() & {"code", "num", "pid"}:
                self.db.execute(f"CREATE INDEX {table}_{key} ON {table} ({key})")

    def put(self, table: str, id: str, doc: Doc | None) -> None:
        if doc is None:
            self.db.execute(f"DELETE FROM {table} WHERE _id = ?", [id])
        else:
            values = [id, *map(doc.get, FIELDS[table])]
            self.db.execute(f"REPLACE INTO {table} VALUES ({', '.join('?' * len(values))})", values)

    def move(self, table: str, numbers: list[int]) -> None:
        if self.editions.setdefault(table, len(numbers)) != len(numbers):
            self.move(table, [-1] * self.editions[table])
            self.editions[table] = len(numbers)
        for shard, seq in enumerate(numbers):
            key = table, len(numbers), shard
            changes, at = self.history[key], self.applied[key]
            while at < len(changes) and changes[at].seq <= seq:
                self.put(table, changes[at].id, changes[at].after)
                at += 1
            while at and changes[at - 1].seq > seq:
                at -= 1
                self.put(table, changes[at].id, changes[at].before)
            self.applied[key] = at

    def fault_of(self, answer: Answer) -> str | None:
        is_first = not self.editions
        for name, numbers in answer.cut["seq_no"].items():
            self.move(name.split("_")[0], numbers)
        if (
            is_first
            or len(self.editions) > self.db.execute("SELECT count(DISTINCT tbl) FROM sqlite_stat1").fetchone()[0]
        ):
            self.db.execute("ANALYZE")
        return difference(answer, self.db.execute(in_sqlite(answer.query), answer.params))


def difference(answer: Answer, replayed: Iterable[Sequence[Any]]) -> str | None:
    right, got = ([tuple(map(comparable, row)) for row in rows] for rows in (replayed, answer.rows))
    extra, missing = (collections.Counter(a) - collections.Counter(b) for a, b in ((got, right), (right, got)))
    if got == right or ("LIMIT" not in answer.query and not extra and not missing):
        return None
    return (
        f"at {answer.seconds:.1f}s, {answer.how}: {answer.query} {answer.params} at {answer.cut}: {len(got)} rows"
        f" for {len(right)}, extra {list(extra)[:3]}, missing {list(missing)[:3]}"
    )


def faults_among(history: History, answers: list[Answer]) -> list[str]:
    replay = Replay(history)
    return [fault for fault in map(replay.fault_of, answers) if fault]


def load_versions(postgres: Postgres, history: History) -> None:
    """Each version of a document, with the numbers of its shard between which a cut sees it."""
    script = "CREATE FUNCTION match(text, text) RETURNS bool RETURN $2 = ANY (string_to_array($1, ' '));\n"
    for table, fields in FIELDS.items():
        versions = []
        for (_, edition, shard), changes in (item for item in history.items() if item[0][0] == table):
            ends: dict[str, int] = {}
            for change in reversed(changes):
                if change.after is not None:
                    span = {"edition": edition, "shard": shard, "since": change.seq, "until": ends.get(change.id)}
                    versions.append(json.dumps(change.after | span | {"_id": change.id}).replace("\\", "\\\\"))
                ends[change.id] = change.seq
        columns = ", ".join(f"{name} {IN_POSTGRES.get(kind, kind)}" for name, kind in fields.items())
        script += "CREATE TEMP TABLE raw (doc json);\nCOPY raw FROM STDIN;\n" + "\n".join(versions) + "\n\\.\n"
        script += f"CREATE TABLE all_{table} AS SELECT r.* FROM raw, json_to_record(doc)"
        script += f" r(_id text, edition int, shard int, since bigint, until bigint, {columns});\nDROP TABLE raw;\n"
    postgres.psql(f"\\set ON_ERROR_STOP on\n{script}CREATE INDEX ON all_sales (at); ANALYZE;")


def faults_in_postgres(postgres: Postgres, answers: list[Answer]) -> list[str]:
    """A query that fails there, as one may whose guard it tests last, is left unjudged, and counted aloud."""

    def at_its_cut(answer: Answer) -> str:
        tables = []
        for name, numbers in answer.cut["seq_no"].items():
            table, number = name.split("_")[0], f"(ARRAY{numbers})[shard + 1]"
            seen = f"edition = {len(numbers)} AND since <= {number} AND (until <= {number}) IS NOT TRUE"
            tables.append(f"{table} AS NOT MATERIALIZED (SELECT * FROM all_{table} WHERE {seen})")
        query = re.sub(r"\$(\d+)", lambda hole: literal(answer.params[int(hole[1]) - 1]), answer.query)
        return f"WITH {', '.join(tables)} {query}"

    replayed = postgres.answers(["SET enable_nestloop = off", *map(at_its_cut, answers)])[1:]
    print(f"PostgreSQL failed on {replayed.count(None)} of {len(answers)} queries", flush=True)
    faults = (difference(answer, rows) for answer, rows in zip(answers, replayed, strict=True) if rows is not None)
    return list(filter(None, faults))
