"""U2: a node that is cut off as it is upgraded from below wire level 8 raises no level, and can go back (bug 372).

The others run fd08bf64 and 09c368c4. Needs root, gcc, nftables and iproute2."""

import time

from lib.history import built
from lib.promise_lab import PRODUCT, Lab, enter, say
from lib.verdict import end

FIRST, RELEASED = built("fd08bf64"), built()
enter()
lab = Lab(3, "400m", "-Dcutline.cores=2 -XX:TieredStopAtLevel=1")


def restart(node: int, build: str | None) -> None:
    lab.kill(node)
    lab.product = build
    lab.start(node)
    lab.listening(node)


def levels() -> list[int]:
    return [lab.call(node, "GET", "/_cluster/health")[1].get("wire_level") for node in (0, 1)]


lab.product = FIRST
lab.found()
lab.create("t", 3, {"n": "long"})
lab.fill("t", [(i, {"n": i}) for i in range(100)])
restart(1, RELEASED)
lab.green()
before = levels()
lab.split([2], [0, 1])
restart(2, PRODUCT)
time.sleep(20)
say(lab.call(2, "GET", "/_cluster/health")[1].get("problems"))
lab.heal()
time.sleep(8)
if levels() != before or lab.call(0, "PUT", "/t/_doc/100", {"n": 100})[0] != 201:
    end(f"BUG: the levels went from {before} to {levels()}, or the others take no write", 1)
restart(2, FIRST)
if lab.green(60) is None or lab.sql(2, "SELECT sum(n)::int FROM t", freshness="latest")[1].get("rows") != [[5050]]:
    end(f"BUG: the node cannot go back: {lab.trouble}", 1)
end("ok", 0)
