"""O26, docs/guides/loading.md: "A file that is broken, or can be read in two ways, changes nothing", and exit 0 means the file's own values.

These Parquet files are loaded with exit 0, and give other values. Each may instead be refused with exit 4. It prints a line for each.
With the argument `control` each file lacks its peculiarity.
"""

import os
import struct
import subprocess
import sys
import zlib
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say


def varint(n: Any) -> Any:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


class Long(int):
    pass


def thrift(value: Any) -> Any:
    """The compact protocol's type and bytes. A dict is a struct, by field number."""
    if isinstance(value, int):
        return 6 if isinstance(value, Long) else 5, varint(value << 1 ^ value >> 63)
    if isinstance(value, str):
        return 8, varint(len(value.encode())) + value.encode()
    if isinstance(value, list):
        return 9, bytes([0xF0 | thrift(value[0])[0]]) + varint(len(value)) + b"".join(thrift(x)[1] for x in value)
    numbers = [0, *value]
    return 12, b"".join(
        bytes([n - before << 4 | thrift(value[n])[0]]) + thrift(value[n])[1]
        for before, n in zip(numbers, numbers[1:], strict=False)
    ) + b"\0"


def parquet(columns: Any, strings_marked: Any = True) -> Any:
    """One group of rows, with required columns of whole numbers or strings. Each page has its checksum."""
    out, schema, chunks = b"PAR1", [{4: "rows", 5: len(columns)}], []
    for name, values in columns.items():
        is_text = isinstance(values[0], str)
        kind = 6 if is_text else 2
        data = b"".join(
            struct.pack("<i", len(v.encode())) + v.encode() if is_text else struct.pack("<q", v) for v in values
        )
        page = (
            thrift(
                {
                    1: 0,
                    2: len(data),
                    3: len(data),
                    4: struct.unpack("i", struct.pack("I", zlib.crc32(data)))[0],
                    5: {1: len(values), 2: 0, 3: 3, 4: 3},
                }
            )[1]
            + data
        )
        schema.append({1: kind, 3: 0, 4: name, **({6: 0} if is_text and strings_marked else {})})
        chunks.append(
            {
                2: Long(len(out)),
                3: {
                    1: kind,
                    2: [0],
                    3: [name],
                    4: 0,
                    5: Long(len(values)),
                    6: Long(len(page)),
                    7: Long(len(page)),
                    9: Long(len(out)),
                },
            }
        )
        out += page
    footer = thrift(
        {1: 1, 2: schema, 3: Long(len(values)), 4: [{1: chunks, 2: Long(len(out) - 4), 3: Long(len(values))}]}
    )[1]
    return out + footer + struct.pack("<i", len(footer)) + b"PAR1"


wrong: list[Any]
control, wrong = "control" in sys.argv, []


def case(name: str, what: str, content: Any, query: Any, wanted: Any) -> None:
    path = f"{SCRATCH}/{name}-{PORT}.parquet"
    open(path, "wb").write(content)
    code = subprocess.run(
        [f"{PRODUCT}/bin/cutline", "load", name, path, "--shards", "1", "--http", c.nodes[0]["http"]],
        capture_output=True,
    ).returncode
    os.remove(path)
    status, reply = c.sql(0, query, freshness="latest")
    got = reply["rows"] if status == 200 else status
    right = (code, got) == (0, wanted) or (code, got) == (4, 404) and not control
    say("right" if right else "WRONG", f"{what}: exit {code}, {got}, and the file was written with {wanted}")
    if not right:
        wrong.append(what)


first, second = (
    parquet({"n": list(range(5000)), "cents": [100] * 5000}),
    parquet({"n": list(range(5000, 10000)), "cents": [7] * 5000}),
)
with Cluster(1, "512m") as c:
    case(
        "damaged",
        "a block of zeros in a page that has a checksum",
        first if control else first[:49152] + bytes(4096) + first[53248:],
        "SELECT count(*), sum(cents) FROM damaged",
        [[5000, 500_000]],
    )
    case(
        "names",
        "columns whose names differ by case",
        parquet({"code" if control else "ID": [1], "id": [2], "id_1": [3]}),
        "SELECT id_1 FROM names",
        [[3]],
    )
    case(
        "unmarked",
        "text that is not marked as a string, as Impala and older Hive and Spark write it",
        parquet({"country": ["DE", "FR"]}, strings_marked=control),
        "SELECT country FROM unmarked ORDER BY 1",
        [["DE"], ["FR"]],
    )
    case(
        "joined",
        "two files of the same layout, joined with cat",
        parquet({"n": list(range(10000)), "cents": [100] * 5000 + [7] * 5000}) if control else first + second,
        "SELECT count(*), sum(cents) FROM joined",
        [[10000, 535_000]],
    )
print("BUG: " + "; ".join(wrong) if wrong else "ok")
sys.exit(bool(wrong))
