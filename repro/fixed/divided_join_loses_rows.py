"""A large join succeeds with many of its rows missing.

Promise 1: an answer is never partial, truncated or duplicated. A join index changes no answer (Q25).

540,000 users are joined to 700,000 posts, and each post has one author. One post is so long that the nodes which hold it keep the column
out of their join indices. The join is divided into tasks that cannot be resumed: it is a LEFT JOIN, or an inner join under a LIMIT
that is far above its size. A task that has rows from one node's join index when another declines goes on by its keys, and stops that
scan once its reply is large. Its reply says which shards are unread. If shard 0 is not among them, the coordinator counts the task as done.

There is no fault, and the nodes have the default settings. The order of the replies decides. With `control` no post is long.
"""

import hashlib
import struct
import sys
import time
from typing import Any

from lib import Cluster, Pg, say, spawn

USERS, POSTS, NODES = 540_000, 700_000, 4
QUERIES = {
    "left": "SELECT u.id, p.id, p.body FROM users u LEFT JOIN posts p ON p.author = u.id",
    "inner": "SELECT u.id, p.id, p.body FROM users u JOIN posts p ON p.author = u.id LIMIT 50000000",
}
KINDS = [kind for kind in QUERIES if kind in sys.argv] or list(QUERIES)
CONTROL = "control" in sys.argv


def post(i: Any, body: Any = None) -> Any:
    return {"id": i, "author": i % USERS, "body": body or hashlib.sha1(str(i).encode()).hexdigest()}


def export(c: Cluster, n: Any, query: Any) -> Any:
    """(rows, distinct posts), or None after an error, which is allowed."""
    pg = Pg(c, n)
    pg.send(b"Q", f"COPY ({query}) TO STDOUT\0".encode())
    rows, posts, failed = 0, set(), False
    while True:
        head = pg.f.read(5)
        if len(head) < 5:
            return None
        data = pg.f.read(struct.unpack("!I", head[1:])[0] - 4)
        if head[:1] == b"d":
            rows += 1
            posts.add(data.split(b"\t", 2)[1])
        failed |= head[:1] == b"E"
        if head[:1] == b"Z":
            pg.s.close()
            return None if failed else (rows, len(posts - {b"\\N"}))


def post_apart_from_shard_0(c: Cluster) -> Any:
    """Writes posts one by one, until one lands on nodes that have no replica of shard 0."""
    for i in range(100):
        c.bulk(0, "posts", [(i, post(i))])
        c.call(0, "POST", "/_refresh")
        time.sleep(1.5)
        replicas = c.call(0, "GET", "/_cat/shards/posts?format=json")[1]
        first = {r["node"] for r in replicas if int(r["shard"]) == 0}
        if any(int(r["docs"] or 0) and r["node"] not in first for r in replicas):
            return i
    print("could not stage: every post is beside shard 0")
    sys.exit(2)


with Cluster(NODES) as c:
    c.create("users", 6, {"id": "long"})
    c.create("posts", 4, {"id": "long", "author": "long", "body": "text"}, replicas=1)
    c.green()
    long_post = post_apart_from_shard_0(c)
    say(
        "the long post is",
        long_post,
        [(r["shard"], r["node"], r["docs"]) for r in c.call(0, "GET", "/_cat/shards/posts?format=json")[1]],
    )
    c.load("users", USERS, lambda i: {"id": i}, 20_000)
    c.load("posts", POSTS, lambda i: post(i, "x" * 400_000 if i == long_post and not CONTROL else None), 10_000)
    other: list[Any]
    right: list[Any]
    short: list[Any]
    right, short, other, deadline = [], [], [], time.time() + (60 if CONTROL else 150)

    def client(number: Any) -> None:
        for turn in range(number, 1000):
            if short or time.time() > deadline:
                return
            kind = KINDS[turn // NODES % len(KINDS)]
            got = export(c, turn % NODES, QUERIES[kind])
            say(kind, "join: rows, distinct posts:", got)
            if got:
                (right if got == (POSTS, POSTS) else short if got[1] < POSTS else other).append((kind, *got))

    for thread in [spawn(client, 3 * number) for number in range(3)]:
        thread.join()
if short or other:
    print("BUG: the %s join succeeded with %d rows and %d distinct posts," % (short + other)[0], f"for {POSTS} of each")
    sys.exit(1)
if len(right) < 10:
    print("could not stage: too few exports succeeded")
    sys.exit(2)
print("ok")
