"""O26, O49, docs/guides/loading.md: a row of totals and an edited copy are refused, and no column drops a digit unasked.

Each of these loads exits with 0. A case is fine if its query gives the right value, or finds nothing loaded.
With `control` each file lacks its trigger.
"""

import json
import os
import subprocess
import sys
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end, must

control = "control" in sys.argv
bugs: list[str] = []


def case(index: str, ending: str, files: list[str], value: str, right: Any) -> None:
    path = f"{SCRATCH}/{index}-{PORT}.{ending}"
    codes = []
    for text in files:
        with open(path, "w") as f:
            f.write(text)
        command = [f"{PRODUCT}/bin/cutline", "load", "--http", c.nodes[0]["http"], "--shards", "1", index, path]
        codes.append(subprocess.run(command, capture_output=True).returncode)
    os.remove(path)
    status, reply = c.sql(0, f"SELECT {value} FROM {index}", freshness="latest")
    got = reply["rows"][0][0] if status == 200 else None
    bad = got is not None and got != right
    say("BAD " if bad else "fine", f"{index}: exit codes {codes}, and {value} is {got} for {right}")
    if bad:
        bugs.append(index)


def contracts(count: int) -> str:
    return "".join(json.dumps({"id": i, "text": "word " * (700 if control else 7000)}) + "\n" for i in range(count))


with Cluster(1, "512m") as c:
    # A spreadsheet's subtotals. The first group has one row, so its total is missed, and spoils the sum for all that follow.
    first = "AT,a,4\nAT,d,6\n" if control else "AT,a,10\n"
    sheet = f"country,supplier,amount\n{first}AT Total,,10\nDE,b,20\nDE,c,35\nDE Total,,55\nGrand Total,,65\n"
    case("subtotals", "csv", [sheet], "sum(amount)", 65)

    # A spreadsheet saves amounts as it shows them, so their total may be a cent off.
    sheet = f"supplier,amount\na,3.33\nb,3.33\nc,3.33\nTotal,{'9.99' if control else '10.00'}\n"
    case("rounded_total", "csv", [sheet], "count(*)", 3)

    # Rows of over 32 KB are in no sample, and with no sample there is no check.
    case("wide_rows", "json", [contracts(30), contracts(31)], "count(*) - count(DISTINCT id)", 0)

    # A new fraction is checked as a double, whatever the index's rules make it.
    money = {"type": "scaled_float", "scaling_factor": 100}
    rules = {"dynamic": True, "dynamic_templates": [{"money": {"match_mapping_type": "double", "mapping": money}}]}
    must("index", c.call(0, "PUT", "/by_rule", {"mappings": {"properties": {"rate": money}} if control else rules}))
    case("by_rule", "json", ['{"id":1,"rate":0.12345}\n'], "max(rate)", 0.12345)

if bugs:
    end("BUG: " + ", ".join(bugs), 1)
end("ok", 0)
