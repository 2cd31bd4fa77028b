"""docs/operating/snapshots.md, O11 and O12: a backup keeps documents and mappings, and `restore` brings them back.

If a nested field says `"dynamic"` (strict, true or false, as OpenSearch mappings often do), `backup` ends with 0, but no `restore` of that
folder ever works: it stops with 400, "[always_dynamic] needs [dynamic] beside it", and leaves an empty index. The indices that follow
it in the backup, and all aliases, views and templates, are not restored either.

With the argument `control` the rule stands at the mapping's root, and not in the nested field."""

import json
import subprocess
import sys
from typing import Any

from lib import PRODUCT, Cluster, brief, say
from lib.verdict import end, must

CONTROL = sys.argv[1:] == ["control"]


def tool(c: Cluster, *args: Any) -> Any:
    r = subprocess.run(
        [f"{PRODUCT}/bin/cutline", *args, "--http", c.nodes[0]["http"], "--sql", c.nodes[0]["sql"]],
        capture_output=True,
        text=True,
    )
    say(args[0], "ends with", r.returncode, r.stderr.strip()[:160])
    return r.returncode


bugs = []
with Cluster(1, "512m") as c:
    for rule in ("strict", True, False):
        lines: dict[str, Any]
        name, lines = f"orders_{str(rule).lower()}", {"type": "nested", "properties": {"sku": {"type": "keyword"}}}
        mappings: dict[str, Any] = {"properties": {"lines": lines}}
        (mappings if CONTROL else lines)["dynamic"] = rule
        must("create", c.call(0, "PUT", f"/{name}", {"mappings": mappings}))
        must("write", c.bulk(0, name, [(1, {"lines": [{"sku": "a"}, {"sku": "b"}]})]))
        before = c.call(0, "GET", f"/{name}/_mapping")
        if tool(c, "backup", f"{c.dir}/{name}", name):
            end("could not stage: the backup failed", 2)
        must("delete", c.call(0, "DELETE", f"/{name}"))
        failed = tool(c, "restore", f"{c.dir}/{name}")
        rows = c.sql(0, f'SELECT sku FROM "{name}.lines" ORDER BY 1', freshness="latest")
        say("its lines:", brief(rows))
        if failed or rows[1].get("rows") != [["a"], ["b"]] or c.call(0, "GET", f"/{name}/_mapping") != before:
            bugs.append(json.dumps(rule))
end(
    f"BUG: a backup cannot be restored if a nested field has dynamic = {', '.join(bugs)}" if bugs else "ok",
    1 if bugs else 0,
)
