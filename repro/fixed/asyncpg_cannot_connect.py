"""asyncpg asks for `client_encoding` `'utf-8'`, with the quotes. PostgreSQL ignores all but letters and digits in an encoding's name.

This sends the same greeting. With the argument `control` the name has no quotes.
"""
import sys
from lib import *

encoding = b"utf-8" if "control" in sys.argv else b"'utf-8'"
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    connection = c.socket(0, "sql")
    body = struct.pack("!I", 196608) + b"client_encoding\0" + encoding + b"\0user\0cutline\0database\0cutline\0\0"
    connection.sendall(struct.pack("!I", len(body) + 4) + body)
    replies, tag = connection.makefile("rb"), None
    while tag not in (b"E", b"Z"):
        tag, size = struct.unpack("!cI", replies.read(5))
        body = replies.read(size - 4)
if tag == b"E": print("BUG: refused: " + body.replace(b"\0", b" ").decode()); sys.exit(1)
print("ok")
