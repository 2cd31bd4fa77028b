"""restored_view_reads_another_index.py [control]: `restore` makes a view over another index than the backup's.

A view reads the alias `orders` of `orders-2024`. That index is backed up, and it and the view are deleted. The name
`orders` then passes to another index. The restore cannot give the alias back, so it must leave the view out and say
so, as a snapshot's restore does. It must not make a view that gives the other index's rows.
With `control` the name is still free.
"""

import shutil
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"


def tool(*words: str) -> subprocess.CompletedProcess[str]:
    command = [f"{PRODUCT}/bin/cutline", *words, "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(words[0], "exits with", done.returncode, (done.stdout + done.stderr).strip()[-150:])
    return done


def make(year: int) -> None:
    c.create(f"orders-{year}", 1, {"year": "long"}, replicas=0)
    c.load(f"orders-{year}", 1, lambda _: {"year": year})
    must("alias", c.call(0, "PUT", f"/orders-{year}/_alias/orders"))


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "700m") as c:
    make(2024)
    must("view", c.sql(0, "CREATE VIEW report AS SELECT year FROM orders"))
    if tool("backup", FOLDER, "orders-2024").returncode:
        end("could not stage: the backup failed", 2)
    must("drop", c.sql(0, "DROP VIEW report"))
    must("delete", c.call(0, "DELETE", "/orders-2024"))
    if "control" not in sys.argv:
        make(2025)
    said = tool("restore", FOLDER).stdout
    answer = c.sql(0, "SELECT * FROM report", freshness="latest")
    say("the view gives", brief(answer))
shutil.rmtree(FOLDER, ignore_errors=True)

if "equal to the backup" not in said:
    end("could not stage: the index was not restored", 2)
elif answer[0] == 200 and answer[1]["rows"] != [[2024]]:
    end(f"BUG: the restored view gives {answer[1]['rows']}, and in the backup it gave [[2024]]", 1)
end("ok", 0)
