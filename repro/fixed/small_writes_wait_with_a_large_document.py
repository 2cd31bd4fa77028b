"""A document of over 1 MB that finds no room holds up no other write (W25). Twelve clients send texts of 4 MB through one node,
and sixteen others send single small documents through it. With `control` the small ones go through another node.

With `abandoned`, clients hang up on a text, wait 3 s, and write a small document under its id, which must then stay: a write
takes effect at most about 2 s after its client has hung up (docs/limits.md). With `abandoned control` they wait for the answer."""

import itertools
import json
import string
import sys
import threading
import time
from typing import Any

from lib import Cluster, brief, say, spawn
from lib.verdict import end

CONTROL, ABANDONED, LIMIT = "control" in sys.argv, "abandoned" in sys.argv, 5
SENDERS = 6 if ABANDONED else 12
words = ("".join(letters) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=5))
TEXTS = [json.dumps({"v": "text", "body": " ".join(itertools.islice(words, 700_000))}) for _ in range(12)]
over = threading.Event()
texts: list[tuple[float, int, Any]] = []
small: list[tuple[float, int, Any]] = []


def write(n: int, name: str, body: Any, seen: list[tuple[float, int, Any]], gap: float) -> None:
    while not over.wait(gap):
        began = time.time()
        reply = c.call(n, "PUT", f"/t/_doc/{name}", body)
        seen.append((time.time() - began, *reply))


def replace(name: str, saved: list[str]) -> None:
    if c.call(0, "PUT", f"/t/_doc/{name}", TEXTS[0], timeout=90 if CONTROL else 1)[0] == 0 or CONTROL:
        time.sleep(3)
        if c.call(1, "PUT", f"/t/_doc/{name}", {"v": "later"})[0] in (200, 201):
            saved.append(name)


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"v": "keyword", "body": "text"})
    c.green()
    c.load("t", 3000, lambda _: {"v": "first"}, 10)
    threads = [spawn(write, 0, f"text{i}", TEXTS[i], texts, 0.5) for i in range(SENDERS)]
    if ABANDONED:
        acknowledged: list[str] = []
        for i in range(15):
            time.sleep(2)
            threads.append(spawn(replace, f"x{i}", acknowledged))
    else:
        threads += [spawn(write, int(CONTROL), f"small{i}", {"v": "small"}, small, 0.02) for i in range(16)]
        time.sleep(40)
    over.set()
    for thread in threads:
        thread.join()
    say(f"{len(texts)} texts, of which the slowest took {max((took for took, *_ in texts), default=0):.1f} s")
    if ABANDONED:
        time.sleep(15)
        now = {name: c.call(2, "GET", f"/t/_doc/{name}?_source=v")[1] for name in acknowledged}
        undone = [document for document in now.values() if document["_source"] != {"v": "later"}]
        say(len(acknowledged), "later writes were acknowledged")
        if not acknowledged:
            end("could not stage: no text was abandoned", 2)
        if undone:
            end(f"BUG: {len(undone)} were undone by texts whose clients had hung up 3 s before: {undone[0]}", 1)
    else:
        slow = [took for took, *_ in small if took > LIMIT]
        refused = [(status, reply) for _, status, reply in small if status not in (200, 201)]
        say(f"{len(small)} small writes, of which the slowest took {max(took for took, *_ in small):.1f} s")
        if slow or refused:
            example = "".join(map(brief, refused[:1]))
            end(f"BUG: {len(slow)} small writes took over {LIMIT} s, and {len(refused)} were refused {example}", 1)
end("ok", 0)
