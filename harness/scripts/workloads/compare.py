#!/usr/bin/env python3
"""Times a workload on Cutline and on PostgreSQL, one query at a time, and compares the answers.

PostgreSQL makes the data, from NAME-tables.sql, and `load` copies it to Cutline. A table's comment is its number of
shards. `time` runs NAME.sql, where each query follows a line "-- its name". Needs psql, and PostgreSQL in the C locale.
"""
import argparse
import csv
import io
import itertools
import json
import math
import re
import statistics
import subprocess
import sys
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
TYPES = {"text": "keyword", "bigint": "long", "integer": "integer", "double precision": "double",
         "boolean": "boolean", "timestamp without time zone": "date"}
BULK_ITEMS = 5_000
CLIENTS = 4
TIMEOUT_S = 20


def psql(url, script):
    command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url]
    return subprocess.run(command, input=script, text=True, capture_output=True, check=True).stdout


def send(method, url, body):
    request = urllib.request.Request(url, body.encode(), {"Content-Type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as response:
        if b'"errors":true' in response.read(200):
            sys.exit(f"{url} refused a document")
        response.read()


def copy(table, args):
    columns = psql(args.postgres, f"SELECT column_name, data_type FROM information_schema.columns"
                                  f" WHERE table_name = '{table}' ORDER BY ordinal_position")
    fields = dict(line.split("|") for line in columns.splitlines())
    action = "json_build_object('index', json_build_object('_id', _id))" if fields.pop("_id", None) else "'{\"index\":{}}'"
    shards = int(psql(args.postgres, f"SELECT obj_description('{table}'::regclass)"))
    mappings = {"properties": {name: {"type": TYPES[kind]} for name, kind in fields.items()}}
    send("PUT", f"{args.http}/{table}", json.dumps({"settings": {"number_of_shards": shards}, "mappings": mappings}))
    lines = io.StringIO(psql(args.postgres, f"SELECT {action} || E'\\n' || (to_jsonb(t) - '_id')::text FROM {table} t"))
    bulks = iter(lambda: "".join(itertools.islice(lines, 2 * BULK_ITEMS)), "")
    with ThreadPoolExecutor(CLIENTS) as clients:
        list(clients.map(lambda bulk: send("POST", f"{args.http}/{table}/_bulk", bulk), bulks))


def load(workload, args):
    script = (HERE / f"{workload}-tables.sql").read_text()
    psql(args.postgres, f"SELECT setseed(0.5);\n{script}\nVACUUM ANALYZE;")
    for table in re.findall(r"CREATE TABLE (\w+)", script):
        copy(table, args)


def run(url, setup, query, repeats):
    """The rows, and the milliseconds of each run. One that fails has its message for rows, and no times."""
    script = f"SET statement_timeout = '{TIMEOUT_S}s';\n{setup}\n\\pset format csv\n\\timing on\n{query}\n"
    try:
        output = psql(url, script + "\\o /dev/null\n" + f"{query}\n" * repeats)
    except subprocess.CalledProcessError as failure:
        return failure.stderr.strip(), []
    rows = list(csv.reader(io.StringIO(output[:output.index("Time: ")])))
    ordered = re.search(r"ORDER BY[^)]*$", query)
    return rows if ordered else sorted(rows), [float(ms) for ms in re.findall(r"Time: ([\d.]+)", output)]


def same(ours, theirs):
    """Sums of doubles may differ in their last digits."""
    if isinstance(ours, list):
        return len(ours) == len(theirs) and all(map(same, ours, theirs))
    return ours == theirs or (all(re.fullmatch(r"-?\d+\.\d+", text) for text in (ours, theirs))
                              and math.isclose(float(ours), float(theirs), rel_tol=1e-9))


def time(workload, args):
    print(f"{workload:32}{'rows':>7}{'first ms':>10}{'median':>10}{'worst':>10}{'PostgreSQL':>12}", flush=True)
    for name, query in re.findall(r"^-- (.*)\n([^;]*;)", (HERE / f"{workload}.sql").read_text(), re.M):
        if re.search(args.only, name):
            ours, our_ms = run(args.sql, "SET cutline.cache = off;", query, args.repeats)
            theirs, their_ms = run(args.postgres, "", query, min(2, args.repeats))
            if not our_ms or not their_ms:
                print(f"{name:32}{ours if not our_ms else 'PostgreSQL: ' + theirs}", flush=True)
                continue
            print(f"{name:32}{len(ours):7}{our_ms[0]:10.1f}{statistics.median(our_ms[1:]):10.1f}{max(our_ms[1:]):10.1f}"
                  f"{min(their_ms):12.1f}{'' if same(ours, theirs) else '  WRONG'}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["load", "time"])
    parser.add_argument("workloads", nargs="+", choices=["events", "retail", "forum"])
    parser.add_argument("--postgres", default="postgresql://postgres@127.0.0.1:5432/postgres")
    parser.add_argument("--sql", default="postgresql://cutline@127.0.0.1:5440/cutline")
    parser.add_argument("--http", default="http://127.0.0.1:9240")
    parser.add_argument("--repeats", type=int, default=5, help="runs after the first")
    parser.add_argument("--only", default="", help="a pattern for the names of the queries")
    arguments = parser.parse_args()
    for each in arguments.workloads:
        {"load": load, "time": time}[arguments.action](each, arguments)
