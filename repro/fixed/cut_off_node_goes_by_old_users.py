"""Users change while a node is cut off, and after the acknowledgement that node still goes by the old ones (S4, S6).

A deleted user fetches all the rest of a cursor, and a demoted admin reads a query that another user begins afterwards.
With `commit`, a deleted user's COMMIT drops a view, and a query escapes its role's new timeout (V3, B6, S9).
With `sweep`, a deleted user's running `_delete_by_query` goes on deleting.
With `new`, a user who has just been made is told that the password is wrong. With `control` no node is cut off.
"""

import sys
import time

from lib import brief, say, spawn
from lib.links import Links, assembler
from lib.logins import PASSWORD, Login, Secured
from lib.verdict import end, must


def cut_off() -> None:
    if "control" not in sys.argv:
        links.split([away], [n for n in range(3) if n != away])


def put_user(name: str, rights: dict[str, str]) -> None:
    must(name, c.call(near, "PUT", f"/_security/user/{name}", {"password": PASSWORD, "rights": rights}))


def new_user() -> list[str]:
    time.sleep(2)
    cut_off()
    put_user("ana", {"t": "read"})
    reply = c.call(away, "GET", "/", user="ana")
    say("her login", brief(reply))
    return ["a user that was acknowledged got 401"] if reply[0] == 401 else []


def old_users() -> list[str]:
    put_user("ana", {"t": "read"})
    put_user("bob", {"*": "admin"})
    ana, bob, admin = (Login(c, away, user) for user in ("ana", "bob", "admin"))
    say("her cursor", ana.query("BEGIN; DECLARE c CURSOR FOR SELECT k FROM t; FETCH 1 FROM c"))
    cut_off()
    demotion = spawn(lambda: must("demotion", c.call(near, "PUT", "/_security/user/bob", {"rights": {}})))
    must("deletion", c.call(near, "DELETE", "/_security/user/ana"))
    demotion.join()
    time.sleep(20)
    rows = ana.query("FETCH ALL FROM c")
    say("her fetch, 20 s later:", rows if isinstance(rows, str) else f"{len(rows)} rows")
    spawn(admin.query, "SELECT count(*), 'a secret' FROM generate_series(1, 100000000000)")
    time.sleep(5)
    seen = bob.query("SELECT usename, query FROM pg_stat_activity WHERE usename = 'admin'")
    say("he sees", seen)
    leaks = [] if isinstance(rows, str) else [f"a deleted user fetched {len(rows)} rows"]
    return leaks + (["a demoted admin read another user's query"] if "a secret" in str(seen) else [])


def late_commit() -> list[str]:
    put_user("ana", {"*": "admin"})
    put_user("bob", {})
    for statement in ("CREATE VIEW v AS SELECT k FROM t", "CREATE ROLE brief", "GRANT brief TO bob"):
        must(statement, c.sql(near, statement))
    must("rights", c.sql(near, "GRANT SELECT ON t TO brief"))
    ana, bob = (Login(c, away, user) for user in ("ana", "bob"))
    say("her transaction", ana.query("BEGIN; DROP VIEW v"))
    cut_off()
    limit = spawn(lambda: must("limit", c.sql(near, "ALTER ROLE brief SET statement_timeout = '5ms'")))
    must("deletion", c.call(near, "DELETE", "/_security/user/ana"))
    limit.join()
    ana.send(b"Q", b"COMMIT\0")
    bob.send(b"Q", b"SELECT count(*) FROM t x, t y WHERE x.k < 20 AND md5(x.k || '' || y.k) < '0'\0")
    time.sleep(1)
    links.heal()
    say("her COMMIT", ana.read())
    rows, view = bob.read(), c.sql(near, "SELECT count(*) FROM v")
    say("his query", rows, "; the view", brief(view))
    leaks = ["a deleted user dropped a view"] if "42P01" in str(view) else []
    return leaks + ([] if isinstance(rows, str) else ["a query escaped its role's timeout"])


def late_sweep() -> list[str]:
    put_user("ana", {"t": "write"})
    path = "/t/_delete_by_query?scroll_size=10&requests_per_second=0.5&max_docs=20"
    sweep = spawn(lambda: say("her sweep", brief(c.call(away, "POST", path, {"query": {"match_all": {}}}, user="ana"))))
    while c.call(near, "GET", "/t/_count")[1]["count"] == 50_000:
        time.sleep(0.1)
    began = time.time()
    cut_off()
    must("deletion", c.call(near, "DELETE", "/_security/user/ana"))
    if time.time() - began > 19:
        end("could not stage: her deletion took until her second batch", 2)
    time.sleep(began + 21 - time.time())
    links.heal()
    sweep.join()
    late = 49_990 - c.call(near, "GET", "/t/_count")[1]["count"]
    return [f"a deleted user deleted {late} more documents"] if late else []


links = Links(3)
with Secured(3, "512m", "-Dcutline.cores=2") as c:
    c.create("t", 3, {"k": "long"})
    c.green()
    c.load("t", 50_000, lambda i: {"k": i})
    near = assembler(c)
    away = (near + 1) % 3
    stories = {"new": new_user, "commit": late_commit, "sweep": late_sweep}
    found = next((story for name, story in stories.items() if name in sys.argv), old_users)()
    if found:
        end("BUG: " + ", and ".join(found), 1)
    end("ok", 0)
