"""Some of the new SQL answers otherwise than PostgreSQL: with other rows, or with an error that blames a right statement.

Each expected answer is PostgreSQL 18's. A refusal with 0A000 counts as right.
With the argument `control` each statement is spelled in a way that means the same to PostgreSQL, and lacks the trigger.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

# The name, the statement, its control, and the rows.
CASES = [
    (
        "WITH TIES beside a set-returning function",
        "SELECT rating, unnest(tags) FROM suppliers ORDER BY rating DESC FETCH FIRST 1 ROW WITH TIES",
        "SELECT rating, tag FROM suppliers, unnest(tags) tag ORDER BY rating DESC FETCH FIRST 1 ROW WITH TIES",
        [["5", "a"], ["5", "b"], ["5", "c"], ["5", "d"]],
    ),
    (
        "json_agg of a function's alias",
        "SELECT json_agg(t) FROM unnest(ARRAY['a', 'b']) AS t(tag)",
        "SELECT json_agg(tag) FROM unnest(ARRAY['a', 'b']) AS t(tag)",
        [['["a", "b"]']],
    ),
    (
        "a recursive UNION of jsonb",
        "WITH RECURSIVE r(k) AS (SELECT '1'::jsonb UNION SELECT '1.0'::jsonb FROM r) SELECT count(*) FROM r",
        "WITH RECURSIVE r(k) AS (SELECT 1::numeric UNION SELECT 1.0 FROM r) SELECT count(*) FROM r",
        [["1"]],
    ),
    (
        "ORDER BY random() beside random()",
        "SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY random()) s) z",
        "SELECT bool_and(r <= n) FROM (SELECT r, lead(r) OVER () n FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY r) s) z",
        [["t"]],
    ),
    (
        "GROUP BY with random()",
        "SELECT count(*) FROM (SELECT floor(random()) FROM suppliers GROUP BY 1) s",
        "SELECT count(*) FROM (SELECT k FROM (SELECT floor(random()) k FROM suppliers) r GROUP BY 1) s",
        [["1"]],
    ),
    (
        "random() in a window over a subquery",
        "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY random()) r FROM (SELECT * FROM suppliers) s) z",
        "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY random()) r FROM suppliers) z",
        [["3"]],
    ),
    (
        "a time plus an untyped literal",
        "SELECT time '10:00' + '1 hour'",
        "SELECT time '10:00' + interval '1 hour'",
        [["11:00:00"]],
    ),
]

with Cluster(1, heap="500m") as cluster:
    mapping = {"rating": {"type": "integer"}, "tags": {"type": "keyword", "meta": {"array": "true"}}}
    cluster.call(0, "PUT", "/suppliers", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": mapping}})
    documents = [{"rating": 5, "tags": ["a", "b"]}, {"rating": 5, "tags": ["c", "d"]}, {"rating": 3, "tags": ["e"]}]
    cluster.load("suppliers", 3, documents.__getitem__)
    session, wrong = Pg(cluster, 0), []
    for name, statement, control, expected in CASES:
        got = session.query(control if "control" in sys.argv else statement)
        if got.startswith("ERROR 0A000") if isinstance(got, str) else sorted(got) == expected:
            continue
        say(f"{name}: {got}, where PostgreSQL has {expected}")
        wrong.append(name)

if wrong:
    end("BUG: other answers than PostgreSQL's for " + "; ".join(wrong), 1)
end("ok", 0)
