"""unicode_is_ignored_before_the_upgrade_ends.py [control]: before `finish-upgrade`, a request for Unicode's letters is answered by ASCII's.

09c368c4 refuses `COLLATE pg_c_utf8`, and `~*` with a letter outside ASCII. After an upgrade that is not yet finished, each such query must
be refused, or give the rows that it gives once the upgrade is finished. With `control` the upgrade is finished first.
EARLIER may name a built checkout of 09c368c4.
"""

import subprocess
import sys

from lib import PORT, PRODUCT, brief, say
from lib.by_hand import Nodes
from lib.history import built
from lib.verdict import end, must

CONDITIONS = ["lower(name COLLATE pg_c_utf8) = 'müller'", "name COLLATE pg_c_utf8 ILIKE 'müller'", "name ~* 'müller'"]


def run(build: str) -> None:
    data = f"{c.dir}/n0"
    ports = [f"--sql-port={PORT}", f"--http-port={PORT + 1}", f"--transport-port={PORT + 2}"]
    command = [f"{build}/bin/cutline", "node", "--name=n0", f"--data={data}", *ports, f"--seeds=127.0.0.1:{PORT + 2}"]
    process = subprocess.Popen(command, env=c.env, stdout=open(f"{data}.log", "a"), stderr=subprocess.STDOUT)
    c.nodes[:] = [{"name": "n0", "pid": process.pid, "http": f"127.0.0.1:{PORT + 1}", "data": data}]


def counts(when: str) -> list[int | None]:
    replies = [c.sql(0, f"SELECT count(*) FROM t WHERE {condition}") for condition in CONDITIONS]
    for condition, reply in zip(CONDITIONS, replies, strict=False):
        say(when, condition, brief(reply, 130))
    return [reply["rows"][0][0] if status == 200 else None for status, reply in replies]


with Nodes([0], heap="512m") as c:
    run(built())
    c.found()
    c.create("t", 1, {"name": "keyword"}, replicas=0)
    c.load("t", 2, lambda i: {"name": ["Müller", "MÜLLER"][i]})
    counts("on 09c368c4:")
    c.stop(0, "TERM")
    run(PRODUCT)
    c.listening(0)
    c.green()
    if sys.argv[1:] == ["control"]:
        must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    early = counts("upgraded:")
    must("finish-upgrade", c.call(0, "POST", "/_cluster/_finish_upgrade"))
    if counts("finished:") != [2, 2, 2]:
        end("could not stage: the finished upgrade does not know Unicode's letters either", 2)

wrong = [
    f"{condition} finds {count} of 2"
    for condition, count in zip(CONDITIONS, early, strict=False)
    if count not in (None, 2)
]
end("BUG: before finish-upgrade, " + "; ".join(wrong) if wrong else "ok", 1 if wrong else 0)
