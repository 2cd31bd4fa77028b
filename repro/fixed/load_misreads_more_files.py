"""O13, O26, docs/guides/loading.md: `load` reads a file as people save it, or names its ambiguity and changes nothing. A broken file changes nothing.
Repeated headers are passed over, a row of totals is refused, and Parquet's columns keep their types.

Each of these loads exits with 0 and gives other rows or values than the file's. A case is fine if it is right or if the exit code is not 0.
With the argument `control` each file lacks its trigger.
"""

import base64
import gzip
import os
import subprocess
import sys
import zlib
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say

control = "control" in sys.argv
# One row: net DECIMAL(18,2), total STRUCT(net DECIMAL(18,2)), both 1234567890123456.78, and lines STRUCT(price DECIMAL(9,2))[] with 0.10 and 0.20.
PARQUET = zlib.decompress(
    base64.b64decode("""
eNqlkkFLwzAUx1+ybJaB4sYSUuihgisVxpjbulMZbOwgCDI8eRBkbTMsdpus3c4ePfgNvPsR/Bx+AL+FF4++tmxO0JOQhJfk/34v/yTjweUpB37Iaw1OMSjxEoBmXHy0Xs6fXwmuGNzc2TroUgCgZE
cw5b0GZxtBRx6hYEBhTSDTskIZxxp2TvUnB+R+sPLvAu8m9m/VbII5nNVBFuYqqZeRc9y4TkfUo7aYLJJJxGmqoX9ponCuYjxiCRwmWRTGCSY4VO6pSM3UPJ1xiunF+2XoqwxQzQBVBAiqG7prgcGZ
zkHPanAqqGiLnqW5Uts4/Y4E2L+sViqgG3gLWAuxW6CdW9hi+2Jo9f+FpSn2LHedud34zP1hFSYeibiyHogrWXrxkqVPgPyd2U+u+CSCWpp4I2DbI3yf0dBcq2UcLubmut1sNVum7a3CKDADp+t7nu
oE0xPdNQDyBu8EYIx/6QtSI3Fb""")
)
bugs: list[Any] = []


def case(index: str, what: str, ending: Any, content: Any, query: Any, expected: Any) -> None:
    path = f"{SCRATCH}/{index}-{PORT}.{ending}"
    with open(path, "wb") as f:
        f.write(content if isinstance(content, bytes) else content.encode())
    code = subprocess.run(
        [f"{PRODUCT}/bin/cutline", "load", "--http", c.nodes[0]["http"], "--shards", "1", index, path],
        capture_output=True,
    ).returncode
    os.remove(path)
    got = code == 0 and c.sql(0, query, freshness="latest")[1].get("rows")
    fine = code != 0 or got == [[expected]]
    say("fine" if fine else "BAD ", f"{what}: exit {code}; {query} gives {got}, and the file has {expected!r}")
    if not fine:
        bugs.append(index)


with Cluster(1, "512m") as c:
    second = gzip.compress(b"3,c\n4,d\n")
    case(
        "cut_short",
        "a gzip file that was appended to ends early in its second part",
        "csv.gz",
        gzip.compress(b"id,name\n1,a\n2,b\n") + (second if control else second[:8]),
        "SELECT count(*) FROM cut_short",
        4,
    )
    case(
        "damaged",
        "the first byte of its second part is damaged",
        "csv.gz",
        gzip.compress(b"id,name\n1,a\n2,b\n") + (second if control else b"\0" + second[1:]),
        "SELECT count(*) FROM damaged",
        4,
    )
    case(
        "joined",
        "two of a spreadsheet's UTF-8 files were joined with cat",
        "csv",
        "\ufeffname,city\r\nAnn,Bonn\r\n" + ("" if control else "\ufeff") + "name,city\r\nDan,Kiel\r\n",
        "SELECT count(*) FROM joined",
        2,
    )
    case(
        "footer",
        "a note follows the row of totals",
        "csv",
        "region,units\nNorth,1\nSouth,2\nWest,4\nTotal,7\n" + ("" if control else ",\nSource: sales ledger,\n"),
        "SELECT sum(units)::int FROM footer",
        7,
    )
    case(
        "shifted",
        "R's write.table, whose header has no cell for the row names, and a last column of NA",
        "tsv",
        '"name"\t"city"\t"note"\n"1"\t"Ann"\t"Bonn"\tNA\n"2"\t"Dan"\t"Kiel"\t' + ('"x"' if control else "NA") + "\n",
        "SELECT min(city) FROM shifted",
        "Bonn",
    )
    case(
        "in_struct",
        "a Parquet decimal in a struct",
        "parquet",
        PARQUET,
        f'SELECT "{"net" if control else "total.net"}"::text FROM in_struct',
        "1234567890123456.78",
    )
    if not control:
        case(
            "in_list",
            "Parquet decimals in a list of structs",
            "parquet",
            PARQUET,
            'SELECT sum(price)::text FROM "in_list.lines"',
            "0.30",
        )
print("BUG: exit 0 with other rows or values: " + ", ".join(bugs) if bugs else "ok")
sys.exit(bool(bugs))
