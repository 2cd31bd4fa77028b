"""restored_backup_hides_a_misfit.py [control]: after a backup's restore, a value that does not fit its field is NULL.

A dynamic index gains the sub-field `amount.number`, which one earlier document does not fit, so its sum is refused
with 42804 (M2). That document also has a note of 300 characters. The index is backed up, deleted, restored and
written to once. The sum must still be refused, and so must a deletion of the documents that have no amount.
With `control` the note is short.
"""

import shutil
import subprocess
import sys

from lib import PORT, PRODUCT, SCRATCH, Cluster, brief, say
from lib.verdict import end, must

FOLDER = f"{SCRATCH}/backup-{PORT}"
NOTE = "x" * (3 if "control" in sys.argv else 300)
SUM = 'SELECT sum("amount.number") FROM t'
NO_AMOUNT = {"query": {"bool": {"must_not": {"exists": {"field": "amount.number"}}}}}


def tool(verb: str) -> None:
    command = [f"{PRODUCT}/bin/cutline", verb, FOLDER, "t", "--http", c.nodes[0]["http"]]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    say(verb, "exits with", done.returncode, (done.stdout + done.stderr).strip()[-100:])
    if done.returncode:
        end(f"could not stage: {verb} failed", 2)


def write(key: int, document: dict[str, str]) -> None:
    if c.call(0, "PUT", f"/t/_doc/{key}", document)[0] != 201:
        end("could not stage: a write failed", 2)


shutil.rmtree(FOLDER, ignore_errors=True)
with Cluster(1, "700m") as c:
    must("index", c.call(0, "PUT", "/t", {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": True}}))
    write(1, {"note": NOTE, "amount": "19.99"})
    write(2, {"note": "short", "amount": "5"})
    amount = {"type": "text", "fields": {"number": {"type": "long"}}}
    must("sub-field", c.call(0, "PUT", "/t/_mapping", {"properties": {"amount": amount}}))
    before = c.sql(0, SUM, freshness="latest")
    say("the sum before:", brief(before))
    if before[0] != 400 or c.call(0, "POST", "/t/_delete_by_query", NO_AMOUNT)[0] != 400:
        end("could not stage: the original index does not refuse the value", 2)
    tool("backup")
    must("delete", c.call(0, "DELETE", "/t"))
    tool("restore")
    write(3, {"note": "short", "amount": "7"})
    after = c.sql(0, SUM, freshness="latest")
    say("the sum after:", brief(after))
    say("the deletion:", brief(c.call(0, "POST", "/t/_delete_by_query", NO_AMOUNT)))
    is_kept = c.call(0, "GET", "/t/_doc/1")[0] == 200
shutil.rmtree(FOLDER, ignore_errors=True)

if after[0] == 200 or not is_kept:
    total = after[1]["rows"][0][0] if after[0] == 200 else "refused"
    fate = "is kept" if is_kept else "is deleted as having no amount"
    end(f"BUG: after the restore, the sum of 19.99, 5 and 7 is {total}, and the first {fate}", 1)
end("ok", 0)
