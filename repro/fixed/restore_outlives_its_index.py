"""`cutline restore` goes by its index's name alone.

`deleted`: an operator deletes the index that is being filled, and a template matches its name. The restore's next bulk makes it anew, without the mark
that keeps readers out, and with the template's alias. So a part of the backup answers queries, and health is green (M3, snapshots.md).

`again`: a nested field is younger than one document, so the restore deletes its index and starts again. A feed's writes that the index had confirmed
go with it, and the restore exits with 0 (W1, O14).

With `control` there is no template, or no such document.
"""

import subprocess
import sys
import time

from lib import PRODUCT, Cluster, brief, say
from lib.verdict import end, must

COUNT = 150_000
AGAIN, CONTROL = "again" in sys.argv, "control" in sys.argv
TEMPLATE = {"settings": {"number_of_replicas": 0}, "aliases": {"logs": {}}}


def command(verb: str) -> list[str]:
    return [f"{PRODUCT}/bin/cutline", verb, f"{c.dir}/backup", "logs-1", "--http", c.nodes[0]["http"]]


def documents() -> int:
    rows = c.call(0, "GET", "/_cat/indices?format=json")[1]
    return sum(int(row.get("docs.count") or 0) for row in rows)


harm = ""
with Cluster(1, "768m") as c:
    c.create("logs-1", 1, {"n": "long"}, replicas=0)
    c.load("logs-1", COUNT, lambda i: {"n": i})
    if AGAIN:
        c.bulk(0, "logs-1", [(COUNT - 1, {"lines": [] if CONTROL else "none"})])
        must("a later field", c.call(0, "PUT", "/logs-1/_mapping", {"properties": {"lines": {"type": "nested"}}}))
    elif not CONTROL:
        body = {"index_patterns": ["logs-*"], "template": TEMPLATE}
        must("the template", c.call(0, "PUT", "/_index_template/logs", body))
    subprocess.run(command("backup"), check=True, stdout=subprocess.DEVNULL)
    must("the loss", c.call(0, "DELETE", "/logs-1"))
    restore = subprocess.Popen(command("restore"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while documents() < 5000 and restore.poll() is None:
        time.sleep(0.02)
    if AGAIN:
        status, reply = c.bulk(0, "logs-1", [(f"live{i}", {"n": -1}) for i in range(100)])
        statuses = {item["index"]["status"] for item in reply.get("items", [])}
        if statuses not in ({201}, {503}):
            end("could not stage: the feed's writes", 2)
    else:
        must("the deletion", c.call(0, "DELETE", "/logs-1"))
    say(restore.communicate()[0].strip(), "\nexit code", restore.returncode)
    if AGAIN:
        lost = sum(c.call(0, "GET", f"/logs-1/_doc/live{i}")[0] == 404 for i in range(100)) if statuses == {201} else 0
        harm = f"the restore deleted {lost} confirmed writes, and exited with {restore.returncode}" if lost else ""
        if statuses == {503}:
            counts = "SELECT count(*), count(*) FILTER (WHERE _id LIKE 'live%') FROM \"logs-1\""
            status, answer = c.sql(0, counts, freshness="latest")
            say("documents, and refused ones among them:", brief((status, answer)))
            if restore.returncode != 0 or status != 200 or answer["rows"] != [[COUNT, 0]]:
                harm = f"beside a refused feed, the restore exited with {restore.returncode} and left {brief((status, answer))}"
    else:
        status, answer = c.sql(0, "SELECT count(*) FROM logs", freshness="latest")
        health = c.call(0, "GET", "/_cluster/health")[1]
        say(brief((status, answer)), health["status"], health.get("problems"))
        if status == 200 and answer["rows"] != [[COUNT]]:
            harm = f"the deleted index is back, and its alias counts {answer['rows'][0][0]} of {COUNT}"
end(*((f"BUG: {harm}", 1) if harm else ("ok", 0)))
