"""accept-metadata-loss goes on with the voters that are up, and is refused while the metadata has a leader (O14, O22). One node of three is gone for good,
and the other two have restarted, so the metadata needs the override. It is sent to both of them at the same moment, as a script that runs on every
host would. Each node enters a history of its own and ceases to hear the other, so both commands fail. When they are repeated, each node takes the other for gone, though it hears its greetings, and goes on alone.
With `control` it is sent to one."""

import sys
import time

from lib import Cluster, brief, say, spawn
from lib.verdict import end

with Cluster(3, "400m") as c:
    c.create("t", 1, {"k": "long"})
    c.green()
    c.load("t", 100, lambda i: {"k": i})
    for n in range(3):
        c.signal(n, "KILL")
    for n in range(2):
        c.start(n)
    time.sleep(5)

    def override(n: int) -> None:
        say(f"the override on n{n}:", brief(c.call(n, "POST", "/_cluster/_accept_metadata_loss")))

    def united() -> bool:
        deadline = time.time() + 20
        while time.time() < deadline:
            health = c.call(0, "GET", "/_cluster/health")[1]
            if health["number_of_nodes"] == 2 and health["discovered_cluster_manager"]:
                return True
            time.sleep(1)
        for n in range(2):
            say(f"n{n}:", c.call(n, "GET", "/_cluster/health")[1]["problems"])
        return False

    for _ in range(2):
        for command in [spawn(override, n) for n in range(1 if "control" in sys.argv else 2)]:
            command.join()
        if united():
            end("ok", 0)
    # Both commands may be refused, if one more then does the job.
    override(0)
    if united():
        end("ok", 0)
end("BUG: two nodes that were up and in touch all along have become two clusters, which only rejoin can unite", 1)
