"""No query ends a node or keeps writes out (promises 8 and 9). A statement is charged by its length, but its plan, its explanation, its error and
its last row can each be far larger, and its request can fill the memory for all requests. Name a case to run it alone."""
import sys
from lib import *

def arms(count, query): return " UNION ALL ".join([query] * count)

def until_refused(session, times, send):
    session.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for i in range(times):
        try: send(i); session.send(b"S"); reply = session.read()
        except OSError as e: reply = repr(e)
        if isinstance(reply, str): break
    return f"{i + 1} times, {str(reply)[:90]}"

def together(count, f):
    replies = []
    for thread in [spawn(lambda i: replies.append(f(i)[0]), i) for i in range(count)]: thread.join()
    return sorted(replies)

def union(c):
    """a long condition over a union of 250 arms"""
    return brief(c.sql(0, f"SELECT 1 FROM ({arms(250, 'SELECT n FROM t')}) u WHERE " + " OR ".join(f"n % {i + 2} = n + 1" for i in range(8000)) + " LIMIT 0"), 90)

def nested(c):
    """short statements that each stand for 400,000 comparisons"""
    return together(6, lambda n: c.sql(0, f"SELECT count(*) AS a{n} FROM t WHERE " + "(" * 17 + "n > 0" + "".join(f") BETWEEN (n > {i}) AND true" for i in range(17))))

def folded(c):
    """64,000 constants that are each computed from a short parameter"""
    return brief(c.sql(0, "SELECT count(*) FROM t WHERE k IN (" + ",".join(["$1||$1"] * 64_000) + ")", params=["€" * 512]), 90)

def explained(c):
    """EXPLAIN of many uses of a constant that is too short to be cut"""
    return brief(c.sql(0, "EXPLAIN SELECT 1 FROM t WHERE " + " OR ".join(f"k||{i}<$1||k||$1||k||$1||$1||$1||$1" for i in range(12_000)), params=["€" + "'" * 399]), 90)

def explanations(c):
    """cursors on one EXPLAIN"""
    session = Pg(c, 0); session.query("BEGIN")
    query = f"EXPLAIN SELECT 1 FROM ({arms(30, 'SELECT k FROM t')}) u WHERE " + " OR ".join(f"k||{i}<'{'€' * 390}'" for i in range(50))
    session.send(b"P", b"s\0" + query.encode() + b"\0\0\0")
    return until_refused(session, 999, lambda i: (session.send(b"B", b"p%d\0s\0" % i + b"\0" * 6), session.send(b"E", b"p%d\0" % i + struct.pack("!I", 1))))

def stars(c):
    """short prepared statements over 1,000 fields"""
    session = Pg(c, 0)
    return until_refused(session, 5000, lambda i: session.send(b"P", f"s{i}\0SELECT * FROM wide a{i}\0\0\0".encode()))

def unread(c, query):
    sessions = []
    for _ in range(40):
        try: sessions.append(Pg(c, 0)); sessions[-1].send(b"Q", query.encode() + b"\0"); time.sleep(.25)
        except OSError: break
    return f"{len(sessions)} clients"

def rows(c):
    """clients that do not read one row of 8 MB"""
    return unread(c, "SELECT repeat(k, 4000000) FROM t WHERE n = 1")

def errors(c):
    """clients that do not read an error which quotes 8 MB"""
    return unread(c, "SELECT repeat(k, 4000000)::int FROM t WHERE n = 1")

def padded(c):
    """an endless query in a padded body, read steadily"""
    body = json.dumps({"query": "SELECT a.k FROM t a, t b, t c, t d, t e, t f"}).encode().ljust(1_550_000)
    with c.socket(0) as reader:
        reader.sendall(b"POST /_sql HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
        stream = reader.makefile("rb"); status = stream.readline().split()[1].decode(); stream.read(8_000_000 if status == "200" else 0)
        if status != "200": print("could not stage:", status); sys.exit(2)
        written = c.bulk(0, "t", [(i, {"k": f"k{i}", "n": i, "pad": "x" * 5000}) for i in range(100)])[0]
    if written != 200: harmed.add("padded")
    return f"a bulk beside it gets {written}"

harmed = set()
with Cluster(1, "256m", "-Dcutline.cores=4") as c:
    c.create("t", 2, {"k": "keyword", "n": "long"}, replicas=0); c.create("wide", 1, {f"f{i}": "long" for i in range(1000)}, replicas=0)
    c.green(); c.load("t", 100, lambda i: {"k": f"k{i}", "n": i})
    def complaints(): return open(c.nodes[0]["log"], errors="replace").read().count("direct buffer memory")
    for case in (union, nested, folded, explained, explanations, stars, rows, errors, padded):
        if sys.argv[1:] and case.__name__ not in sys.argv[1:]: continue
        before = complaints(); answer = case(c); time.sleep(1)
        harm = "ENDED" if not c.alive(0) else "RAN OUT of direct memory" if complaints() > before else None
        say(f"{case.__doc__}: {answer}; the node", harm or "lives")
        if harm: harmed.add(case.__name__)
        if not c.alive(0): c.start(0); c.green()
print("BUG: statements ended a node, or kept others out: " + ", ".join(sorted(harmed)) if harmed else "ok"); sys.exit(bool(harmed))
