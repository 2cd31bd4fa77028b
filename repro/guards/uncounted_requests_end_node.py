"""Promises 8 and 9: no query ends a node, and no node exits; docs/operating/operations.md says that requests and sessions are charged to the memory pool.
Each case here makes a node keep or build far more than it is charged, by requests that are within every documented limit, and it exits with
OutOfMemoryError. On a secured cluster all but `settings_keys` need only a login. Name cases as arguments to run only those."""
import sys
from lib import *

def many(c, step, count):
    """Until the node refuses or is gone."""
    for i in range(count):
        r = step(i)
        if isinstance(r, str) and r.startswith("ERROR"): return f"step {i}: {r[:110]}"
    return f"all {count} steps taken"

def portal_names(c):
    """Binds SELECT 1 to portals with names of 1 MB."""
    p = Pg(c, 0); p.query("BEGIN"); p.send(b"P", b"s\0SELECT 1\0\0\0")
    def step(i): p.send(b"B", b"%d" % i + b"n" * 1_000_000 + b"\0s\0" + b"\0" * 6); p.send(b"S"); return p.read()
    return many(c, step, 990)

def parameter_types(c):
    """Prepares a statement of a few characters with 65,535 declared parameters."""
    p = Pg(c, 0); types = struct.pack("!H", 65535) + struct.pack("!I", 16) * 65535
    def step(i): p.send(b"P", b"s%d\0SHOW all\0" % i + types); p.send(b"S"); return p.read()
    return many(c, step, 3000)

def json_keys(c):
    """Bodies of 2.7 MB, one at a time, whose keys of 49,000 characters stay in the JSON parser's shared table. Each is refused with 400."""
    def step(i):
        s, r = c.call(0, "POST", "/_sql", {f"{i}-{k}" + "k" * 49_000: 1 for k in range(55)})
        return f"ERROR {r}" if s == 0 else None
    return many(c, step, 105)

def settings_keys(c):
    """One PUT of an index, of 1 MB, whose settings have a long key above many short ones."""
    return brief(c.call(0, "PUT", "/t", {"settings": {"k" * 49_000: {str(i): 1 for i in range(80_000)}}}), 110)

def cat_columns(c):
    """One GET of _cat/queries that names a column 1,000 times, beside 200 open cursors."""
    p = Pg(c, 0); p.query("BEGIN"); p.send(b"P", b"s\0SELECT '" + b"x" * 4000 + b"' FROM (VALUES (1), (2)) v\0\0\0")
    for i in range(200): p.send(b"B", b"p%d\0s\0" % i + b"\0" * 6); p.send(b"E", b"p%d\0" % i + struct.pack("!I", 1)); p.send(b"S"); p.read()
    return brief(c.call(0, "GET", "/_cat/queries?h=" + ",".join(["sql"] * 1000)), 110)

ended = []
for case in (portal_names, parameter_types, json_keys, settings_keys, cat_columns):
    if sys.argv[1:] and case.__name__ not in sys.argv: continue
    with Cluster(1, os.environ.get("HEAP", "512m")) as c:
        try: seen = case(c)
        except OSError as e: seen = repr(e)
        time.sleep(1.5)
        gone = not c.alive(0)
        say("ENDED" if gone else "fine ", case.__name__, "|", seen, "|", open(f"{c.dir}/n0.log").read().splitlines()[-1][:90] if gone else "")
        if gone: ended.append(case.__name__)
print("BUG: the node exits in " + ", ".join(ended) if ended else "ok"); sys.exit(1 if ended else 0)
