"""Each endpoint that takes a body gets the largest that a node of 256 MB accepts, and larger ones, from eight clients at once.

Any may be refused. The node must answer each, live, and give back all that it charged for them."""

import json
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lib import Cluster, say
from lib.verdict import end

CLIENTS = 8
Shape = tuple[str, str, Callable[[int], object]]
SHAPES: list[Shape] = [
    ("PUT", "/t/_doc/wide", lambda n: {"note": "x" * n}),
    ("POST", "/t/_update/1", lambda n: {"doc": {"note": "x" * (n // 2)}, "upsert": {"note": "y" * (n // 2)}}),
    ("POST", "/t/_bulk", lambda n: ('{"update":{"_id":"2"}}\n{"doc":{"note":"' + "x" * 4000 + '"}}\n') * (n // 4000)),
    ("POST", "/t/_bulk", lambda n: '{"delete":{}}\n' * (n // 56)),
    ("POST", "/t/_mget", lambda n: {"ids": ["3"] * (n // 5)}),
    ("POST", "/t/_search", lambda n: {"query": {"terms": {"k": list(range(n // 8))}}}),
    ("POST", "/t/_count", lambda n: {"query": {"ids": {"values": [str(i) for i in range(n // 10)]}}}),
    ("POST", "/t/_msearch", lambda n: '{}\n{"size":0}\n' * (n // 14)),
    ("POST", "/t/_delete_by_query", lambda n: {"query": {"terms": {"k": list(range(-n // 9, 0))}}}),
    ("POST", "/_sql", lambda n: {"query": "SELECT count(*) FROM t WHERE k IN (" + "1," * (n // 2) + "1)"}),
    ("POST", "/_sql", lambda n: {"query": "SELECT length($1)", "params": ["x" * n]}),
    ("POST", "/_sql", lambda n: {"query": "SELECT count(*) FROM t WHERE k = ANY($1)", "params": [[1] * (n // 3)]}),
    ("POST", "/_aliases", lambda n: {"actions": [{"add": {"index": "t", "alias": f"a{i}"}} for i in range(n // 45)]}),
    ("PUT", "/t/_mapping", lambda n: {"properties": {f"f{i}": {"type": "long"} for i in range(n // 28)}}),
    ("PUT", "/t/_settings", lambda n: {f"s{i}": {} for i in range(n // 14)}),
    ("PUT", "/u", lambda n: {"aliases": {f"b{i}": {} for i in range(n // 14)}}),
    ("PUT", "/_index_template/x", lambda n: {"index_patterns": [f"p{i}*" for i in range(n // 12)]}),
    ("PUT", "/_cuts/x", lambda n: {"indices": ["none"] * (n // 8)}),
]

with Cluster(1, "256m") as c, ThreadPoolExecutor(CLIENTS) as clients:
    c.create("t", 1, {"k": "long"}, 0)
    c.load("t", 100, lambda i: {"k": i})
    for method, path, make in SHAPES:
        for size in (170_000, 1_400_000, 3_000_000, 16_000_000):
            made = make(size)
            body = made if isinstance(made, str) else json.dumps(made)
            calls = [clients.submit(c.call, 0, method, path, body) for _ in range(CLIENTS)]
            statuses = Counter(call.result()[0] for call in calls)
            say(method, path, len(body), dict(statuses))
            if not c.alive(0) or statuses[0] or statuses[500]:
                end(f"BUG: {path} with {len(body)} bytes got {dict(statuses)}, and the node lives: {c.alive(0)}", 1)
    c.green()
    held = c.metric(0, 'cutline_memory_bytes{use="http_requests"}')
end(f"BUG: {held} bytes stay charged", 1) if held else end("ok", 0)
