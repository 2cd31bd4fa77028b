"""O37, M7: a deposed leader of the metadata whose clocks stood still grants new leases, and a sound node reads a moved alias.

The leader's machine is suspended, and it is cut off together with one other node of five. The rest elect a leader and move an
alias, which waits for the leases to lapse. The old leader wakes, takes its last confirmation for fresh, and renews its neighbour's lease.
With the argument `control` it is paused as long, but its clocks go on.
With `wall` its wall clock stands still too, and when it wakes its own calls get no reply. Needs gcc.
"""

import asyncio
import contextlib
import sys
import time

from lib import PORT, Cluster, brief, say
from lib.jumps import prepare, set_ahead
from lib.links import Links, assembler
from lib.verdict import end, must

QUERY = "SELECT home FROM present"


class Calls(Links):
    """Can also hold the replies to one node's calls."""

    unanswered: tuple[int, ...] = ()

    async def join(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, caller: int, called: int) -> None:
        try:
            replies, calls = await asyncio.open_connection("127.0.0.1", PORT + 3 * called + 2)
        except OSError:
            writer.close()
            return
        released = asyncio.StreamReader()

        async def release() -> None:
            with contextlib.suppress(OSError):
                while data := await replies.read(1 << 16):
                    while caller in self.unanswered:
                        await asyncio.sleep(0.05)
                    released.feed_data(data)
            released.feed_eof()

        await asyncio.gather(
            release(), self.pipe(reader, calls, (caller, called)), self.pipe(released, writer, (called, caller))
        )


links = Calls(5)
prepare(("MONOTONIC", "BOOTTIME", "REALTIME") if "wall" in sys.argv else ("MONOTONIC", "BOOTTIME"))
with Cluster(5, "512m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1") as c:
    for index in ("a", "b"):
        c.create(index, 1, {"home": "keyword"}, replicas=4)
        c.call(0, "PUT", f"/{index}/_doc/1", {"home": index})
    must("alias:", c.call(0, "PUT", "/a/_alias/present"))
    ahead = [0.0] * 5
    for old, new in [("a", "b"), ("b", "a")]:
        c.green()
        time.sleep(5)
        leader = assembler(c)
        *majority, neighbour = (n for n in range(5) if n != leader)
        must("before:", c.sql(neighbour, QUERY))
        c.signal(leader, "STOP")
        links.split([leader, neighbour], majority)
        time.sleep(0.1)
        suspended = time.monotonic()
        actions = [{"remove": {"index": old, "alias": "present"}}, {"add": {"index": new, "alias": "present"}}]
        must(f"moved to {new}:", c.call(majority[0], "POST", "/_aliases", {"actions": actions}))
        if "control" not in sys.argv:
            ahead[leader] -= time.monotonic() - suspended
            set_ahead(leader, ahead[leader])
        if "wall" in sys.argv:
            links.unanswered = (leader,)
        c.signal(leader, "CONT")
        answer = c.sql(neighbour, QUERY)
        say("afterwards:", brief(answer))
        if answer[0] == 200 and answer[1]["rows"] == [[old]]:
            end("BUG: a node with sound clocks read the old index after the alias's move had been acknowledged", 1)
        links.unanswered = ()
        links.heal()
end("ok", 0)
