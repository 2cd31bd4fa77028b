"""Promise 9 on nodes that have only been loaded: the heavy join of seed 230, beside light queries.

It is offered at four times the rate that a few clients have just got. With `first`, the flood is the first that the
nodes see of that join. It takes about a second of a core, and each must be answered or refused within 10 s.
"""

import sys
import threading
import time
from typing import NamedTuple

from lib import Cluster, say, spawn
from lib.capacity import Served, judge
from lib.verdict import end

HEAVY = "SELECT count(*) FROM pairs a JOIN pairs b ON a.k = b.k WHERE (a.n * b.n) % 7 = 3"
LIGHT = "SELECT count(*) FROM pairs WHERE n = 7"
CLIENTS, LIGHT_RATE, FIRST_RATE, SECONDS, PATIENCE = 6, 60, 60, 24, 10


class Answer(NamedTuple):
    sent: float
    done: float
    status: int


def ask(node: int, query: str, began: float, answers: list[Answer]) -> None:
    sent = time.monotonic() - began
    status = cluster.sql(node % 3, query, PATIENCE)[0]
    answers.append(Answer(sent, time.monotonic() - began, status))


def offer(query: str, rate: float, seconds: int, answers: list[Answer]) -> None:
    began = time.monotonic()
    threads: list[threading.Thread] = []
    while len(threads) < rate * seconds:
        threads.append(spawn(ask, len(threads), query, began, answers))
        time.sleep(max(0, began + len(threads) / rate - time.monotonic()))
    for thread in threads:
        thread.join()


def later_rate(answers: list[Answer], seconds: int) -> float:
    return sum(one.status == 200 and seconds / 2 <= one.done < seconds for one in answers) / (seconds / 2)


def measure() -> float:
    began, seconds = time.monotonic(), 14
    answers: list[Answer] = []

    def loop(client: int) -> None:
        while time.monotonic() < began + seconds:
            ask(client, HEAVY, began, answers)

    for thread in [spawn(offer, LIGHT, LIGHT_RATE, seconds, []), *(spawn(loop, n) for n in range(CLIENTS))]:
        thread.join()
    return later_rate(answers, seconds)


def flood(rate: float) -> Served:
    heavy: list[Answer] = []
    light: list[Answer] = []
    for thread in [spawn(offer, HEAVY, rate, SECONDS, heavy), spawn(offer, LIGHT, LIGHT_RATE, SECONDS, light)]:
        thread.join()
    wait = sorted(one.done - one.sent for one in heavy)[len(heavy) * 99 // 100]
    lost = sum(one.status not in (200, 429) for one in heavy + light)
    answered = sum(one.status == 200 for one in light) / len(light)
    text = f"offered {rate:.0f}/s, p99 {wait:.1f} s, {lost} had no answer, {answered:.0%} of light ones answered"
    return Served(later_rate(heavy, SECONDS), not lost and answered >= 0.9, text)


with Cluster(3, "1g", "-Dcutline.cores=2") as cluster:
    cluster.create("pairs", 6, {"k": "long", "n": "long"})
    cluster.green()
    cluster.load("pairs", 20_000, lambda n: {"k": n % 50, "n": n})
    if "first" in sys.argv:
        served = flood(FIRST_RATE)
        say(f"served {served.rate:.1f}/s, {served.text}")
        end(*(("ok", 0) if served.is_sound else (f"BUG: {served.text}", 1)))
    judge(measure, lambda capacity: [flood(4 * capacity)], 0.7)
