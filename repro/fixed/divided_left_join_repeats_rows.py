"""A large LEFT JOIN gives some rows several times, and makes up rows that are padded with NULLs. It reports success.

Promise 1: an answer is never partial, truncated or duplicated. A join index changes no answer (Q25).

540,000 users are left-joined to 700,000 posts, and each post has one author. One post is so long that the nodes which hold it keep
the column out of their join indices. The join is then divided into tasks. A task that already has rows from one node's join index when
another node declines goes on by its keys. But once its reply is large, it stops that scan early, as if it could be resumed. It pads
the users that it has not matched yet, and the coordinator takes that for a chunk and asks for the whole task again.

There is no fault, and all settings are the defaults. Three clients export at once, and about one export in eight is wrong, as the order
of the replies decides. With `control` no post is long.
"""

import hashlib
import struct
import sys
import time
from typing import Any

from lib import Cluster, Pg, say, spawn

USERS, POSTS, LONG_POST, EXPORTS = 540_000, 700_000, 5, 20
QUERY = "COPY (SELECT u.id, p.id, p.body FROM users u LEFT JOIN posts p ON p.author = u.id) TO STDOUT"
CONTROL = "control" in sys.argv


def body(i: Any) -> Any:
    return "x" * 400_000 if i == LONG_POST and not CONTROL else hashlib.sha1(str(i).encode()).hexdigest()


def export(c: Cluster, n: Any) -> Any:
    """(rows, distinct posts, rows without a post), or None after an error, which is allowed."""
    pg = Pg(c, n)
    pg.send(b"Q", QUERY.encode() + b"\0")
    rows, padded, posts, failed = 0, 0, set(), False
    while True:
        head = pg.f.read(5)
        if len(head) < 5:
            return None
        data = pg.f.read(struct.unpack("!I", head[1:])[0] - 4)
        if head[:1] == b"d":
            post = data.split(b"\t", 2)[1]
            rows += 1
            if post == b"\\N":
                padded += 1
            else:
                posts.add(post)
        failed |= head[:1] == b"E"
        if head[:1] == b"Z":
            pg.s.close()
            return None if failed else (rows, len(posts), padded)


with Cluster(5) as c:
    c.create("users", 6, {"id": "long"})
    c.create("posts", 5, {"id": "long", "author": "long", "body": "text"})
    c.green()
    c.load("users", USERS, lambda i: {"id": i}, 20_000)
    c.load("posts", POSTS, lambda i: {"id": i, "author": i % USERS, "body": body(i)}, 10_000)
    right: list[Any]
    wrong: list[Any]
    right, wrong, deadline = [], [], time.time() + (75 if CONTROL else 180)

    def client(number: Any) -> None:
        for turn in range(EXPORTS):
            if wrong or time.time() > deadline:
                return
            got = export(c, (number + turn) % 5)
            say("rows, distinct posts, padded rows:", got)
            if got:
                (right if got == (POSTS, POSTS, 0) else wrong).append(got)

    for thread in [spawn(client, number) for number in range(3)]:
        thread.join()
if wrong:
    print(
        "BUG: an export succeeded with %d rows, %d distinct posts and %d padded rows," % wrong[0],
        f"for {POSTS}, {POSTS} and 0",
    )
    sys.exit(1)
if len(right) < 10:
    print("could not stage: too few exports succeeded")
    sys.exit(2)
print("ok")
