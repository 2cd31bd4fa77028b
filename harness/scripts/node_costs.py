"""What the JVMs of a local cluster spend in a window of time: CPU by the kind of thread, and collections' pauses. Linux only."""

import json
import re
import time
from collections import Counter
from pathlib import Path

TICKS_A_SECOND = 100
KINDS_SHOWN = 8
PAUSE = re.compile(r"^\[(\d+)ms\].* Pause .* ([\d.]+)ms$", re.MULTILINE)


def logging_flag(folder: Path) -> str:
    return f"-Xlog:gc:file={folder}/gc-%p.log:timemillis"


def ticks_by_thread(folder: Path) -> dict[tuple[str, str], int]:
    ticks = {}
    for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
            except OSError:
                continue
            fields = rest.split()
            ticks[thread.name, name] = int(fields[11]) + int(fields[12])
    return ticks


def kind_of(thread: str) -> str:
    if thread.startswith(("GC ", "G1 ")):
        return "gc"
    return re.sub(r"[\W\d_]+", "", thread.replace("C1", "").replace("C2", "")).lower()


def watch(folder: Path, begin: float, end: float) -> str:
    """Blocks until `end`. Both are in seconds since the epoch. Threads that end meanwhile are not counted."""
    time.sleep(max(0, begin - time.time()))
    before = ticks_by_thread(folder)
    time.sleep(max(0, end - time.time()))
    cores: Counter[str] = Counter()
    for thread, ticks in ticks_by_thread(folder).items():
        cores[kind_of(thread[1])] += ticks - before.get(thread, 0)
    pauses = sorted(
        float(millis)
        for log in folder.glob("gc-*.log")
        for at, millis in PAUSE.findall(log.read_text())
        if begin <= int(at) / 1000 <= end
    ) or [0.0]
    kinds = " ".join(
        f"{kind}={ticks / TICKS_A_SECOND / (end - begin):.2f}" for kind, ticks in cores.most_common(KINDS_SHOWN)
    )
    return f"  cores: {kinds}; {len(pauses)} pauses, median {pauses[len(pauses) // 2]:.0f}, longest {pauses[-1]:.0f} ms"
