"""rejoin loses only what its node alone holds, and a history that is in doubt waits for a command that ends the doubt (O3, O14, docs/operating/failures.md).
accept-metadata-loss is run on n2 while n0 and n1 hang, so there are two histories. The health of n0 then advises rejoin both for n0 and for n2. An
operator sends it to all three nodes, one after another. Each moves to the history that the others have just left, and n2 sets its metadata aside.
No history has a leader any more, every command is refused, and no document can be read again, though all three replicas are sound.
With `control` only n2 is told to rejoin."""

import sys
import time

from lib import Cluster, brief, say
from lib.verdict import end, must


def health(n: int) -> dict:
    return c.call(n, "GET", "/_cluster/health")[1]


def restart_stopped() -> None:
    time.sleep(15)
    for n in range(3):
        if not c.alive(n):
            c.start(n)


def end_if_whole() -> None:
    if any(c.call(n, "GET", "/t/_count")[1].get("count") == 100 for n in range(3)):
        end("ok", 0)


with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 100, lambda i: {"k": i})
    c.stop(2)
    # With no change that n2 lacks, the others might join it by themselves.
    must("an alias", c.call(0, "PUT", "/t/_alias/live"))
    for n in 0, 1:
        c.signal(n, "STOP")
    c.start(2)
    time.sleep(3)
    must("accept-metadata-loss", c.call(2, "POST", "/_cluster/_accept_metadata_loss"))
    for n in 0, 1:
        c.signal(n, "CONT")
    deadline = time.time() + 40
    while not all(
        seen["discovered_cluster_manager"] and "rejoin" in str(seen["problems"]) for seen in map(health, range(3))
    ):
        if time.time() > deadline:
            end(
                f"could not stage: there are not two histories with leaders: {[health(n)['problems'] for n in range(3)]}",
                2,
            )
        time.sleep(1)
    time.sleep(3)
    say("n0:", health(0)["problems"])
    for n in (2,) if "control" in sys.argv else (2, 1, 0):
        say(f"rejoin on n{n}:", brief(c.call(n, "POST", "/_cluster/_rejoin")))
    restart_stopped()
    end_if_whole()
    say("n0:", health(0)["problems"])
    for command in "_cluster/_accept_metadata_loss", "_cluster/_rejoin", "t/_accept_data_loss":
        for n in 0, 2:
            say(f"{command} on n{n}:", brief(reply := c.call(n, "POST", f"/{command}", timeout=120)))
            if reply[0] == 200:
                restart_stopped()
                end_if_whole()
end(
    "BUG: after rejoin on every node no history has a leader, and no command brings back an index whose three replicas are sound",
    1,
)
