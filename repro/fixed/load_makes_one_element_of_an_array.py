"""load_makes_one_element_of_an_array.py [control]: an array in CSV is loaded as one element, with exit 0.

An index with an array of keywords is exported by COPY as CSV, and that file is loaded into a new index with the same mapping, and into one
that `--type 'tags=keyword[]'` makes. The copy must have the same arrays, or the lines or the file must be refused.
With `control` the export is of the sources, as JSON.
"""

import os
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, Pg, say
from lib.verdict import end, must

CONTROL = "control" in sys.argv
MAPPING = {"properties": {"id": {"type": "long"}, "tags": {"type": "keyword", "meta": {"array": "true"}}}}
DOCUMENTS = [{"id": 0, "tags": ["red", "blue"]}, {"id": 1, "tags": ["red"]}, {"id": 2, "tags": []}]


def copied(session: Pg, statement: str) -> bytes:
    session.send(b"Q", statement.encode() + b"\0")
    data = b""
    while (head := session.f.read(5))[:1] != b"Z":
        body = session.f.read(int.from_bytes(head[1:], "big") - 4)
        data += body if head[:1] == b"d" else b""
    session.f.read(1)
    return data


wrong = []
with Cluster(1, heap="500m") as cluster:
    for index in ("items", "mapped"):
        must(index, cluster.call(0, "PUT", "/" + index, {"settings": {"number_of_replicas": 0}, "mappings": MAPPING}))
    cluster.load("items", len(DOCUMENTS), DOCUMENTS.__getitem__)
    session = Pg(cluster, 0)
    session.query("SET cutline.freshness = latest")
    path = f"{SCRATCH}/items-{PORT}.{'json' if CONTROL else 'csv'}"
    with open(path, "wb") as file:
        file.write(
            copied(
                session, "COPY items (_source) TO STDOUT" if CONTROL else "COPY items TO STDOUT (FORMAT csv, HEADER)"
            )
        )
    original = session.query("SELECT id, to_json(tags) FROM items ORDER BY id")
    for index, options in (("mapped", []), ("typed", ["--type", "tags=keyword[]"])):
        command = [f"{PRODUCT}/bin/cutline", "load", index, path, "--http", cluster.nodes[0]["http"], *options]
        code = subprocess.run(command, capture_output=True).returncode
        if code not in (0, 1, 4) or (CONTROL and code):
            end(f"could not stage: load exited with {code}", 2)
        rows = [] if code == 4 else session.query(f"SELECT id, to_json(tags) FROM {index} ORDER BY id")
        if any(row not in original for row in rows) or (code == 0 and rows != original):
            red = session.query(f"SELECT count(*) FROM {index} WHERE 'red' = ANY (tags)")
            say(f"{index}: exit {code}, {rows} for {original}, and {red[0][0]} of 2 rows have the tag red")
            wrong.append(index)
    os.remove(path)

if wrong:
    end("BUG: load made one element of each array, and reported nothing", 1)
end("ok", 0)
