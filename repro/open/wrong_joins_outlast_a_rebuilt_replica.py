"""Joins stay wrong after a replica that differed has been rebuilt (1020).

No known input parts replicas any more, so n1 has the planted bug by which it reads 777 as 778. Joins run until the comparison has found that
replica and it is rebuilt. From then on every node's join must be right. With `control` no store has that number.
The plant comes from `mvn -Dquick -DskipTests -pl planted -am package`.
"""

import sys
import time
from collections import Counter

from lib import PRODUCT, Cluster, say
from lib.verdict import end

NUMBER = 555 if "control" in sys.argv else 777
STORES, SALES = 600, 6_000
OPTIONS = "-Dcutline.projections=on -Dcutline.key_numbers=on"
PLANT = f"-javaagent:{PRODUCT}/planted/target/cutline-planted.jar=MISREAD_ON_ONE_NODE"
JOIN = f"SELECT count(*) FROM sales o JOIN stores s ON o.k = s._id WHERE s.kind = {NUMBER}"


def ask(seconds: float) -> Counter[str]:
    """Counts the wrong answers."""
    wrong: Counter[str] = Counter()
    until = time.time() + seconds
    while time.time() < until:
        for node in range(3):
            status, reply = c.sql(node, JOIN, timeout=20)
            if status == 200 and reply["rows"] != [[SALES // 5]]:
                wrong[f"n{node} counts {reply['rows'][0][0]} of {SALES // 5}"] += 1
        time.sleep(0.02)
    say("wrong:", dict(wrong))
    return wrong


with Cluster(3, "800m", f"{OPTIONS} {PLANT}") as c:
    c.create("sales", 3, {"k": "keyword"})
    c.load("sales", SALES, lambda i: {"k": str(i % STORES)})
    c.create("stores", 1, {"kind": "long"})
    c.green()
    c.load("stores", STORES, lambda i: {"kind": i % 5 or NUMBER})
    if not ask(20) and "control" not in sys.argv:
        end("could not stage: no join met the replica that differed", 2)
    c.green(0, 400)
    left = ask(10)
end(f"BUG: after the rebuild, {next(iter(left))}" if left else "ok", 1 if left else 0)
