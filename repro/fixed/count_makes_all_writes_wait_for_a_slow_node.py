"""P6 and P8: beside one slow node the others' writes go on, and a write waits for no query. Only a document that the slow node writes too may wait for it.

One follower's links are 0.4 s slower each way, and it takes ten small writes a second. A sound node takes bulks of other documents, at a rate
that it bears with ease. While somebody asks for `_count` five times a second, each of those bulks waits for the slow node's round trip, and many get 429.

With `control` the node is as slow, and nobody counts. Needs gcc."""

import itertools
import statistics
import sys
import time

from lib import Cluster, say, spawn
from lib.links import Links, assembler
from lib.verdict import end

DELAY = 0.4
links = Links(3)
serial = itertools.count()


def bulk(node: int, documents: int, outcomes: list[tuple[bool, float]]) -> None:
    number, sent = next(serial) % 300, time.time()
    status, reply = c.bulk(
        node, "t", [(f"n{node}-{number}-{i}", {"k": i, "pad": "x" * 10_000}) for i in range(documents)]
    )
    outcomes.append((status == 200 and not reply["errors"], time.time() - sent))


def offer(seconds: int, counts: bool) -> tuple[int, int, float]:
    """Of the sound node's bulks: how many were refused, how many were sent, and the median time of those that were saved."""
    outcomes: list[tuple[bool, float]] = []
    requests = []
    began = time.time()
    for step in range(30 * seconds):
        time.sleep(max(0, began + step / 30 - time.time()))
        requests.append(spawn(bulk, sound, 10, outcomes))
        if step % 3 == 0:
            requests.append(spawn(bulk, slow, 1, []))
        if counts and step % 6 == 0:
            requests.append(spawn(c.call, sound, "GET", "/t/_count"))
    for request in requests:
        request.join()
    return (
        sum(not saved for saved, _ in outcomes),
        len(outcomes),
        statistics.median([took for saved, took in outcomes if saved] or [20]),
    )


with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    time.sleep(3)
    leader = next(int(s["node"][1:]) for s in c.call(0, "GET", "/_cat/shards?format=json")[1] if s["prirep"] == "p")
    slow = next(node for node in range(3) if node not in (leader, assembler(c)))
    sound = 3 - leader - slow
    for _ in range(6):
        refused, sent, median = offer(8, True)
        say(f"healthy, with counts: {refused} of {sent} bulks refused, median {median:.3f} s")
        if not refused and median < DELAY / 4:
            break
    else:
        end("could not stage: the healthy cluster does not bear this load", 2)
    links.delay = {pair: DELAY for other in (leader, sound) for pair in ((slow, other), (other, slow))}
    offer(6, False)
    refused, sent, median = offer(15, "control" not in sys.argv)
    say(f"beside the slow node: {refused} of {sent} bulks refused, median {median:.3f} s")

if refused > sent // 50 or median > DELAY:
    end(
        f"BUG: beside one slow node, {refused} of {sent} bulks of other documents through a sound node were refused, and the rest took {median:.2f} s",
        1,
    )
end("ok", 0)
