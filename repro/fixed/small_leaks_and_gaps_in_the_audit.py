"""On a secured cluster, a user with few rights learns some names and constants that are not its own, and some events miss the audit log.

docs/operating/security.md promises no name beyond one's rights, a line for each denial, and one for each change of a mapping or an alias.
docs/guides/views.md says that a view exists only for those who may read all under it, and docs/operating/monitoring.md that one sees one's own queries.
Each case prints a line. The control asks the same by plain ways: the index's own name, a SELECT, another user's name, a short body."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import time
from typing import Any

from lib import PORT, PRODUCT, SCRATCH, Cluster, say
from lib.verdict import end

bugs: list[Any]
control, bugs = "control" in sys.argv, []
keys, PASSWORD = f"{SCRATCH}/keys-{PORT}", "correcthorsebattery"
shutil.rmtree(keys, ignore_errors=True)
os.environ.update(CUTLINE_PASSWORD=PASSWORD, CUTLINE_SECURITY=f"{keys}/localhost")
subprocess.run(
    [f"{PRODUCT}/bin/cutline", "security", "--dir", keys, "localhost"], check=True, stdout=subprocess.DEVNULL
)


def call(user: str, method: str, path: str, body: Any = None) -> Any:
    h = http.client.HTTPSConnection(
        c.nodes[0]["http"], context=ssl.create_default_context(cafile=f"{keys}/ca.pem"), timeout=60
    )
    h.request(
        method,
        path,
        json.dumps(body) if isinstance(body, dict) else body,
        {"Authorization": "Basic " + base64.b64encode(f"{user}:{PASSWORD}".encode()).decode()},
    )
    r = h.getresponse()
    text = r.read().decode()
    if user == "admin" and r.status >= 300:
        end(f"could not stage: {path} {text}", 2)
    return text


def sql(user: str, query: Any) -> Any:
    return call(user, "POST", "/_sql", {"query": query})


def logged(file: Any, request: Any) -> Any:
    path = f"{c.nodes[0]['data']}/audit/{file}"
    before = len(open(path).read())
    request()
    time.sleep(0.5)
    return "".join(line for line in open(path).read()[before:].splitlines() if '"event":"login"' not in line)


def case(name: str, broken: Any, seen: Any) -> None:
    say("BAD " if broken else "fine", name, "|", seen[:200])
    if broken:
        bugs.append(name)


with Cluster(1, "1g") as c:
    call(
        "admin",
        "PUT",
        "/layoffs",
        {"mappings": {"properties": {"severance": {"type": "long"}}}, "aliases": {"ana_feed": {}}},
    )
    call("admin", "PUT", "/ana_own", {"mappings": {"dynamic": True}})
    call("admin", "PUT", "/_security/user/ana", {"password": PASSWORD, "rights": {"ana_*": "admin"}})
    sql("admin", "CREATE VIEW ana_v AS SELECT * FROM layoffs")

    seen = call("ana", "GET", "/*/_count" if control else "/ana_feed/_count")
    case("an alias tells the name of its hidden index", "layoffs" in seen, seen)
    seen = sql("ana", "SELECT * FROM ana_v" if control else "CREATE OR REPLACE VIEW ana_v AS SELECT 1 AS x")
    case("a hidden view tells its columns", "severance" in seen, seen)

    call("admin", "PUT", "/_security/user/sam", {"password": PASSWORD, "rights": {"layoffs": "read"}})
    sql("sam", "SELECT * FROM layoffs WHERE severance = 987654")
    sql("admin", "DROP USER sam")
    newcomer = "pat" if control else "sam"
    call("admin", "PUT", "/_security/user/" + newcomer, {"password": PASSWORD, "rights": {}})
    seen = call(newcomer, "GET", "/_cat/recent_queries")
    case("a new user sees the queries of a deleted one of its name", "987654" in seen, seen.strip())

    seen = logged(
        "changes.log",
        lambda: call(
            "ana",
            "PUT",
            *(
                ("/ana_own/_mapping", {"properties": {"colour": {"type": "long"}}})
                if control
                else ("/ana_own/_doc/1", {"colour": 1})
            ),
        ),
    )
    case(
        "a field that a write maps is not audited",
        "colour" in call("ana", "GET", "/ana_own/_mapping") and not seen,
        seen,
    )
    body = json.dumps({"actions": [{"add": {"index": "ana_own", "alias": "ana_new"}}]}) + " " * (
        0 if control else 17_000
    )
    seen = logged("changes.log", lambda: call("ana", "POST", "/_aliases", body))
    case(
        "blanks keep an alias and its index out of the audit",
        "ana_new" in call("ana", "GET", "/_alias") and "ana_new" not in seen,
        seen,
    )
    seen = logged(
        "access.log", lambda: sql("ana", ("" if control else "CREATE VIEW ana_w AS ") + "SELECT * FROM layoffs")
    )
    case("the denial of a view over a hidden index is not audited", "denied" not in seen, seen)
    seen = logged("access.log", lambda: call("ana", "GET", "/layoffs/_mapping" if control else "/layoffs/_alias"))
    case("the aliases of a hidden index get 404 and no line", "denied" not in seen, seen)
shutil.rmtree(keys, ignore_errors=True)
end("BUG: " + "; ".join(bugs), 1) if bugs else end("ok", 0)
