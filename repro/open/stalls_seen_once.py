"""stalls_seen_once.py STORY [ROUNDS]

The cluster is well within 3 minutes of a fault's end, or health names what it waits for (O3). Each story repeats a
fault that once left a stall, under writes, and at the end every acknowledged one must be there. Needs root.
"""

import os
import random
import sys
import time
from typing import NoReturn

from lib.promise_lab import Lab, enter, now, say, spawn

enter()
STORY, ROUNDS = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 4
INDICES = [f"t{i}" for i in range(4)]
lab = Lab(3, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1", name="stalls")
lot = random.Random()
acknowledged: set[tuple[str, str]] = set()


def end(verdict: str, status: int) -> NoReturn:
    print(verdict, flush=True)
    os._exit(status)


def write(index: str, size: int, pause: float) -> None:
    for first in range(0, sys.maxsize, size):
        body = "".join(f'{{"index":{{"_id":"{i % 50_000}"}}}}\n{{"k":1}}\n' for i in range(first, first + size))
        status, reply = lab.call(lot.choice(lab.nodes), "POST", f"/{index}/_bulk", body)
        items = [item["index"] for item in reply["items"]] if status == 200 else []
        acknowledged.update([(index, item["_id"]) for item in items if item["status"] < 300])
        time.sleep(pause if items else 0.2)


def oldest_cut(node: int, seconds: float) -> int:
    until, oldest = now() + seconds, 0
    while now() < until:
        status, reply = lab.sql(node, " UNION ALL ".join(f"SELECT count(*) FROM {index}" for index in INDICES))
        if status == 200:
            oldest = max(oldest, reply["cut"]["age_ms"])
        time.sleep(0.2)
    return oldest


def err(*nodes: int) -> None:
    for n in lab.nodes:
        lab.disk[n].set(0, 3, 40 if n in nodes else 0)


def death_after_disk_errors(victim: int) -> None:
    erring, sound = lab.others(victim)
    err(erring)
    time.sleep(10)
    err()
    lab.kill(victim)
    age = oldest_cut(sound, 12)
    problems = lab.call(sound, "GET", "/_cluster/health")[1]["problems"]
    say(f"the oldest cut was {age} ms", problems if age > 5000 else "")
    if age > 10_000 and f"waits for [n{victim}]" not in str(problems):
        end(f"BUG: cuts have stopped, and health does not say for whom: {problems}", 1)
    lab.start(victim)


def errors_on_every_disk(first: int) -> None:
    err(*lab.nodes)
    together = oldest_cut(first, 24)
    err()
    lab.green()
    in_turn = 0
    for turn in range(6):
        err((first + turn) % lab.count)
        in_turn = max(in_turn, oldest_cut(first, 6))
    say(f"the oldest cut was {together} ms with all together, and {in_turn} ms in turn")


def wipe_while_the_metadata_grows(_: int) -> None:
    """There is no index, so draining the others takes the metadata back to n0 alone."""
    if lab.call(0, "PUT", f"/_index_template/t{number}", {"index_patterns": [f"t{number}-*"]})[0] != 200:
        end("could not stage: the template", 2)
    for n in (2, 1):
        lab.tool("admin", "drain", f"n{n}", "--http", lab.http(0))
        while os.listdir(f"{lab.data(n)}/groups"):
            time.sleep(0.2)
    for n in (1, 2):
        spawn(lab.tool, "admin", "undrain", f"n{n}", "--http", lab.http(0))
    while not all(os.listdir(f"{lab.data(n)}/groups") for n in (1, 2)):
        time.sleep(0.01)
    time.sleep(lot.uniform(0, 1.5))
    wiped = lot.choice(lab.nodes)
    say(f"the power fails, and n{wiped} loses its disk")
    lab.power_off(*lab.nodes)
    lab.wipe(wiped)
    for n in lab.nodes:
        lab.start(n)
    if wiped == 0 and lab.green(30) is None and "replica on n0 is in trouble" in lab.trouble:
        say("n0 was still the only voter, and health asks for the override")
        lab.tool("admin", "accept-metadata-loss", "--http", lab.http(1))
    if lab.green() is not None and lab.call(0, "GET", f"/_index_template/t{number}")[0] != 200:
        end("BUG: an acknowledged template is gone", 1)


def lossy_link(victim: int) -> None:
    lab.split([victim], lab.others(victim), lot.choice((20, 40, 60)))
    time.sleep(20)


def wipe_under_full_load(victim: int) -> None:
    time.sleep(15)
    lab.kill(victim)
    lab.wipe(victim)
    lab.start(victim)


STORIES = (
    death_after_disk_errors,
    errors_on_every_disk,
    wipe_while_the_metadata_grows,
    lossy_link,
    wipe_under_full_load,
)
story = {each.__name__: each for each in STORIES}[STORY]
lab.found()
for name in [] if story is wipe_while_the_metadata_grows else INDICES:
    lab.create(name, 6, {"k": "long"})
    spawn(write, name, *((2000, 0) if story is wipe_under_full_load else (30, 0.1)))
for number in range(ROUNDS + 1):
    if (took := lab.green()) is None:
        end(f"BUG: not well 3 minutes after round {number}: {lab.trouble}", 1)
    say(f"well {took:.1f} s after round {number}")
    if number < ROUNDS:
        story(number % lab.count)
        lab.heal()
missing = set(acknowledged)
for name in {index for index, _ in missing}:
    missing -= {(name, row[0]) for row in lab.sql(0, f"SELECT _id FROM {name}", freshness="latest")[1]["rows"]}
end(*((f"BUG: {len(missing)} acknowledged writes are gone", 1) if missing else ("ok", 0)))
