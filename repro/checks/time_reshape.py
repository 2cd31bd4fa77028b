"""Times reshapes of orders and suppliers, and their reverts, beside the benchmark's joins and writes.

bin/cutline cluster start --nodes 6 --dir /tmp/shapes && bin/cutline bench --cluster /tmp/shapes --profile standard --load-only
python3 repro/checks/time_reshape.py /tmp/shapes 200 --join-rate 300 --write-rate 20000

The number is how many seconds the load lasts, and the rest goes to the benchmark. That judges answers by the shards' numbers, which
a reshape changes, so it checks none here. `cutline check --beside reshapes` does.
"""

import csv
import json
import math
import subprocess
import sys
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

CUTLINE = Path(__file__).resolve().parents[2] / "bin" / "cutline"
START_SECONDS = 10
WARM_UP_SECONDS = 30
CALM_SECONDS = 15
RETYPED = {"orders": {"amount_cents": {"type": "integer"}}, "suppliers": {"employees": {"type": "long"}}}


def call(address: str, method: str, path: str, body: Any = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        f"http://{address}{path}", data, {"Content-Type": "application/json"}, method=method
    )
    with urllib.request.urlopen(request, timeout=120) as response:
        return json.load(response)


def await_switch(address: str, index: str, end: float) -> str:
    """Says how long each stage took."""
    seconds: dict[str, float] = {}
    while time.time() < end:
        began = time.time()
        now = call(address, "GET", f"/{index}/_reshape")
        if not now["will_switch"]:
            return ", ".join(f"{stage} {took:.1f}" for stage, took in seconds.items()) + (
                f" {now}" if now["problem"] else ""
            )
        time.sleep(0.1)
        seconds[now["stage"]] = seconds.get(now["stage"], 0) + time.time() - began
    raise TimeoutError(f"{seconds} {call(address, 'GET', f'/{index}/_reshape')}")


def megabytes(folder: Path) -> int:
    listing = subprocess.run(["du", "-sm", "--exclude=deleted", folder], capture_output=True, text=True, check=False)
    return int(listing.stdout.split()[0])


def reshape_all(folder: Path, end: float, phases: list[tuple[str, float, str]]) -> None:
    address = json.loads((folder / "cluster.json").read_text())["nodes"][0]["http"]
    for index, fields in RETYPED.items():
        old = call(address, "GET", f"/{index}/_settings")[index]["settings"]["index"]
        settings = {
            "number_of_shards": 2 * int(old["number_of_shards"]),
            "number_of_groups": 2 * int(old["current_groups"]),
        }
        call(address, "POST", f"/{index}/_reshape", {"settings": settings, "mappings": {"properties": fields}})
        stages = await_switch(address, index, end)
        time.sleep(3)
        phases.append((index, time.time(), f"{stages}; {megabytes(folder)} MB"))
        call(address, "POST", f"/{index}/_reshape/_revert")
        stages = await_switch(address, index, end)
        time.sleep(3)
        call(address, "DELETE", f"/{index}/_reshape")
        phases.append(("revert", time.time(), stages))


def summary(samples: list[dict[str, str]]) -> str:
    took = sorted(float(each["took_ms"]) for each in samples) or [math.nan]
    failed = sum(each["ok"] != "true" for each in samples)
    return f"{took[len(took) // 2]:.0f}/{took[len(took) * 99 // 100]:.0f}/{took[-1]:.0f} ms, {failed} of {len(samples)} failed"


def main() -> None:
    folder, seconds = Path(sys.argv[1]), int(sys.argv[2])
    start = int(time.time()) + START_SECONDS
    at = datetime.fromtimestamp(start, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    options = (
        f"bench --skip-load --check-seconds 0 --warmup {WARM_UP_SECONDS} --duration {seconds} --start-at {at}".split()
    )
    files = ["--cluster", str(folder), "--samples", str(folder / "samples.csv"), "--json", str(folder / "bench.json")]
    timed = start + WARM_UP_SECONDS
    with (
        (folder / "bench.log").open("w") as log,
        subprocess.Popen([CUTLINE, *options, *files, *sys.argv[3:]], stdout=log, stderr=log),
    ):
        time.sleep(timed + CALM_SECONDS - time.time())
        phases = [("before", time.time(), f"{megabytes(folder)} MB")]
        try:
            reshape_all(folder, timed + seconds, phases)
        except OSError as failure:
            phases.append(("unfinished", time.time(), str(failure)))
    phases.append(("after", timed + seconds, ""))
    with (folder / "samples.csv").open() as file:
        samples = list(csv.DictReader(file))
    began = float(timed)
    for name, ended, note in phases:
        own = [each for each in samples if began <= timed + float(each["planned_ms"]) / 1000 < ended]
        joins, bulks = (summary([each for each in own if (each["kind"] == "bulk") == bulk]) for bulk in (False, True))
        print(f"{name} {ended - began:.0f} s: joins {joins}; bulks {bulks}; {note}")
        began = ended


if __name__ == "__main__":
    main()
