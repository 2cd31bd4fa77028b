"""Indices without replicas each get one bad byte, in another kind of file, or an old copy of their folder. Until accept-data-loss no way of reading may
give a part of one for the whole. After it, what does not depend on the flaw must be left, all ways of reading must agree, also after a restart and in a
snapshot, and a named cut must give its first answer or none."""

import glob
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lib import SCRATCH, Cluster, brief, say
from lib.verdict import end, must

# The writes, each of a range of ids. The second makes merges set the first aside for the named cut.
FIRST, REWRITTEN, FLUSHED, LOGGED, LAST = WRITES = range(5)
IDS = [range(3000), range(3000), range(2990, 3050), range(3040, 3100), range(3100, 3101)]
# By index, the writes that it may lose.
MAY_LOSE = {
    "log": {LAST},
    "restored-log": {LAST},
    "checkpoint": set(),
    "kept": set(),
    "new-segment": {FLUSHED},
    "old-segment": {REWRITTEN},
    "commit": set(),
    "old-folder": {LOGGED, LAST},
}
wrong: list[str] = []


def document(number: int, write: int) -> dict[str, Any]:
    return {"write": write, "lines": [{"n": number}] * (1 + write), "mark": f"mark-of-write-{write}"}


def write_to(index: str, write: int) -> None:
    status, reply = c.bulk(0, index, [(i, document(i, write)) for i in IDS[write]])
    if status != 200 or reply["errors"]:
        end(f"could not stage: a write to {index}: {brief((status, reply))}", 2)


def expect(what: str, holds: bool, seen: Any) -> None:
    if not holds:
        wrong.append(what)
        say(what, str(seen)[:300])


def folders() -> set[str]:
    return {path.removesuffix("/shards") for path in glob.glob(c.nodes[0]["data"] + "/groups/*/shards")}


def restore(snapshot: str, name: str) -> tuple[int, Any]:
    renamed = {"rename_pattern": ".+", "rename_replacement": name}
    status, reply = c.call(0, "POST", f"/_snapshot/r/{snapshot}/_restore?wait_for_completion", renamed)
    return status, reply


def flip(index: str, pattern: str, rank: int = -1, text: bytes = b"") -> None:
    """In the file of that rank by size, at the text or else in the middle."""
    files = sorted(glob.glob(f"{folder[index]}/**/{pattern}", recursive=True), key=os.path.getsize)
    if not files:
        end(f"could not stage: {index} has no {pattern}", 2)
    with open(files[rank], "r+b") as file:
        data = file.read()
        at = data.index(text) if text else len(data) // 2
        file.seek(at)
        file.write(bytes([data[at] ^ 32]))


def counts(index: str) -> dict[str, Any]:
    """Of its documents, by each way of reading that answers."""
    nested = {"nested": {"path": "lines", "query": {"match_all": {}}}}
    ways: dict[str, Any] = {
        "_count": (f"/{index}/_count", None, lambda r: r["count"]),
        "a pattern's _count": (f"/{index}*/_count?ignore_unavailable=true", None, lambda r: r["count"]),
        "a search": (f"/{index}/_search", {"query": nested, "size": 0}, lambda r: r["hits"]["total"]["value"]),
        "a view": ("/_sql", {"query": f'SELECT count(*) FROM "view-{index}"'}, lambda r: r["rows"][0][0]),
        "lines": ("/_sql", {"query": f'SELECT count(DISTINCT _id) FROM "{index}.lines"'}, lambda r: r["rows"][0][0]),
    }
    with ThreadPoolExecutor(len(ways)) as each:
        replies = each.map(lambda way: c.call(0, "POST", way[0], way[1]), ways.values())
    return {name: ways[name][2](r) for name, (status, r) in zip(ways, replies, strict=True) if status == 200}


def contents(index: str) -> dict[int, Any]:
    status, reply = c.sql(0, f'SELECT _id, _source FROM "{index}"', freshness="latest")
    expect(f"{index} cannot be read", status == 200, reply)
    return {int(i): json.loads(source) for i, source in reply["rows"]} if status == 200 else {}


def check_cut(index: str) -> None:
    status, reply = c.sql(0, f'SELECT count(*), max(write) FROM "{index}"', cut=index)
    lasts = index in ("log", "restored-log", "checkpoint", "old-folder") and index in kept
    expect(f"the named cut of {index} has changed", reply["rows"] == [[3000, 0]] if status == 200 else not lasts, reply)


def check_stopped(index: str) -> None:
    seen = counts(index)
    expect(f"{index} is read in part", set(seen.values()) <= {len(whole)}, seen)
    status, reply = c.call(0, "POST", f"/{index}/_mget", {"ids": ["3100"]})
    expect(f"{index} says that a document is absent", status != 200 or reply["docs"][0].get("found", True), reply)
    status, reply = c.call(0, "PUT", f"/_snapshot/r/red-{index}?wait_for_completion", {"indices": index})
    expect(f"{index} is in a snapshot, in part", status != 200, reply)
    check_cut(index)


def accept(index: str) -> None:
    must(f"accept-data-loss of {index}", c.call(0, "POST", f"/{index}/_accept_data_loss", timeout=150))


os.makedirs(f"{SCRATCH}/snapshots", exist_ok=True)
whole = {i: write for write in WRITES for i in IDS[write]}
folder: dict[str, str] = {}
kept: dict[str, dict[int, Any]] = {}
with (
    Cluster(1, "1g", f"-Dcutline.cores=2 -Dcutline.snapshot_root={SCRATCH}/snapshots") as c,
    ThreadPoolExecutor(len(MAY_LOSE)) as pool,
):
    repository = {"type": "fs", "settings": {"location": f"r{os.getpid()}"}}
    must("the repository", c.call(0, "PUT", "/_snapshot/r", repository))
    c.create("log", 1, {"write": "long"}, replicas=0)
    lines = {"type": "nested", "properties": {"n": {"type": "long"}}}
    must("the nested field", c.call(0, "PUT", "/log/_mapping", {"properties": {"lines": lines}}))
    write_to("log", FIRST)
    must("the snapshot", c.call(0, "PUT", "/_snapshot/r/first?wait_for_completion"))
    for index in MAY_LOSE:
        # A restored index's log does not reach back to its first write, and neither does that of an old one.
        if index != "log":
            must("a restore", restore("first", index))
        (folder[index],) = folders() - set(folder.values())
        must("a cut", c.call(0, "PUT", f"/_cuts/{index}", {"indices": [index]}))
        must("a view", c.sql(0, f'CREATE VIEW "view-{index}" AS TABLE "{index}"'))
        write_to(index, REWRITTEN)
    for attempt in range(40):
        must("a flush", c.call(0, "PUT", f"/_snapshot/r/flush-{attempt}?wait_for_completion"))
        if all(glob.glob(f"{each}/**/kept-*", recursive=True) for each in folder.values()):
            break
        time.sleep(5)
    for index in MAY_LOSE:
        write_to(index, FLUSHED)
    must("a flush", c.call(0, "PUT", "/_snapshot/r/flushed?wait_for_completion"))
    c.stop(0, "TERM")
    shutil.copytree(folder["old-folder"], f"{c.dir}/old")
    c.start(0)
    c.green()
    for write in LOGGED, LAST:
        for index in MAY_LOSE:
            write_to(index, write)
    c.call(0, "POST", "/_refresh")
    time.sleep(1)
    c.stop(0)
    for index in "log", "restored-log":
        flip(index, "log_inprogress_*", text=f"mark-of-write-{LAST}".encode())
    flip("checkpoint", "checkpoint")
    flip("kept", "kept-*.cfs")
    flip("new-segment", "_*.cfs", 0)
    flip("old-segment", "_*.cfs")
    flip("commit", "segments_*")
    shutil.rmtree(folder["old-folder"])
    os.rename(f"{c.dir}/old", folder["old-folder"])
    c.start(0)
    list(pool.map(check_stopped, MAY_LOSE))
    health = c.call(0, "GET", "/_cat/indices?format=json")[1]
    expect("an index that has lost writes is not red", all(row["health"] == "red" for row in health), health)
    list(pool.map(accept, MAY_LOSE))
    c.green()
    for index, lost in MAY_LOSE.items():
        left = contents(index)
        sound = [i for i, write in whole.items() if write not in lost]
        missing = [i for i in sound if left.get(i) != document(i, whole[i])]
        say(index, "keeps", len(left), "of", len(whole))
        expect(f"{index} lacks {len(missing)} of {len(sound)} sound documents", not missing, missing)
        revived = [i for i, source in left.items() if source["write"] == FIRST]
        expect(f"{index} has versions that were replaced before its flaw", not revived, revived)
        # These take the lost sequence numbers, and go past those of the cut.
        later = {i: document(i, len(WRITES)) for i in range(2900, 6400)}
        c.bulk(0, index, later.items())
        kept[index] = left | later
    for restarted in False, True:
        if restarted:
            c.stop(0)
            c.start(0)
            c.green()
        for index, right in kept.items():
            expect(f"{index} has not taken its later writes", contents(index) == right, restarted)
            seen = counts(index)
            expect(f"the ways of reading {index} differ", list(seen.values()) == [len(right)] * 5, seen)
            check_cut(index)
    for index, right in kept.items():
        must("a snapshot", c.call(0, "PUT", f"/_snapshot/r/last-{index}?wait_for_completion", {"indices": index}))
        must("its restore", restore(f"last-{index}", f"copy-{index}"))
        expect(f"the snapshot of {index} differs", contents(f"copy-{index}") == right, "")
end(*(("BUG: " + "; ".join(wrong), 1) if wrong else ("ok", 0)))
