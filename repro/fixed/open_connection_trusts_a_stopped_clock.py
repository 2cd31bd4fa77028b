"""A hypervisor pauses one node of three and stops its clocks. A user is deleted, and then sends statements on her open connections to that node.

On waking it lets her COMMITs drop views and her FETCHes read rows (S4, V3, B6, O37; the rest of bug 218). With `control` the clocks run on.
With `timeout` the node is cut off instead, and her statement waits 4 s beyond a `statement_timeout` of 0.3 s (Q10). The first user's does not.
"""

import sys
import time

from lib import hypervisor, say
from lib.links import Links, assembler
from lib.logins import PASSWORD, Login, Secured
from lib.verdict import end, must


def stopped_clocks(c: Secured) -> None:
    c.stop(2, "TERM")
    c.env |= hypervisor.environment(wall_clock_too=True)
    c.start(2)
    c.green()
    views = [f"v{i}" for i in range(4)]
    writers, readers = ([Login(c, 2, "ana") for _ in views] for _ in range(2))
    for view, writer, reader in zip(views, writers, readers, strict=True):
        writer.query(f"CREATE VIEW {view} AS SELECT k FROM t")
        writer.query(f"BEGIN; DROP VIEW {view}")
        reader.query("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t; FETCH 1 FROM c")
        must(view, c.sql(0, f"SELECT count(*) FROM {view}"))
    c.signal(2, "STOP")
    paused = time.time()
    must("her deletion", c.call(0, "DELETE", "/_security/user/ana"))
    for writer, reader in zip(writers, readers, strict=True):
        writer.send(b"Q", b"COMMIT\0")
        reader.send(b"Q", b"FETCH 500 FROM c\0")
    if "control" not in sys.argv:
        hypervisor.hide(time.time() - paused - 0.05)
    c.signal(2, "CONT")
    say("her COMMITs", [writer.read() for writer in writers])
    fetched = sum(len(rows) for rows in (reader.read() for reader in readers) if not isinstance(rows, str))
    dropped = sum(c.sql(0, f"SELECT count(*) FROM {view}")[0] == 404 for view in views)
    if dropped or fetched:
        end(f"BUG: a deleted user dropped {dropped} of {len(views)} views, and fetched {fetched} rows", 1)


def outlasted_timeout(c: Secured, links: Links) -> None:
    away = (assembler(c) + 1) % 3
    logins = {user: Login(c, away, user) for user in ("admin", "ana")}
    for login in logins.values():
        login.query("SET statement_timeout = 300")
    links.split([away], [n for n in range(3) if n != away])
    time.sleep(12)
    for user, login in logins.items():
        began = time.time()
        say(user, login.query("SELECT count(*) FROM t"))
        if (took := time.time() - began) > 2:
            end(f"BUG: a statement of {user} with a timeout of 0.3 s took {took:.1f} s", 1)


relays = Links(3) if "timeout" in sys.argv else None
with Secured(3, "400m", "-Dcutline.cores=2") as cluster:
    cluster.create("t", 3, {"k": "long"})
    cluster.green()
    cluster.load("t", 20_000, lambda i: {"k": i})
    must("ana", cluster.call(0, "PUT", "/_security/user/ana", {"password": PASSWORD, "rights": {"*": "admin"}}))
    if relays:
        outlasted_timeout(cluster, relays)
    else:
        stopped_clocks(cluster)
end("ok", 0)
