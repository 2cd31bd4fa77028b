"""No write ends a node, and a node can replay what it has accepted. Parsing and Lucene's buffers take turns by estimates, and these are the
legal documents that take the most for their size. Name a case to run it alone."""
import sys
from lib import *

def create(c, shards, groups, fields):
    reply = c.call(0, "PUT", "/t", {"settings": {"number_of_shards": shards, "number_of_groups": groups, "number_of_replicas": 0},
                                    "mappings": {"properties": {name: {"type": kind} for name, kind in fields.items()}}})
    if reply[0] != 200: print("could not create the index:", brief(reply)); sys.exit(2)
    c.green()

def utf8(document): return json.dumps(document, ensure_ascii=False).encode()

def together(count, f):
    replies = []
    for thread in [spawn(lambda i: replies.append(f(i)[0]), i) for i in range(count)]: thread.join()
    return sorted(replies)

def words(c):
    """5.5 million different words in one document, since each ideograph is a word in each field"""
    fields = {f"t{i}": "text" for i in range(278)}; create(c, 1, 1, fields)
    text = "".join(map(chr, range(0x4e00, 0x4e00 + 20_000)))
    return c.call(0, "PUT", "/t/_doc/1", utf8({name: text for name in fields}))[0]

def sparse(c):
    """one bulk of documents that each have one field of 1,000"""
    create(c, 12, 12, {f"f{i}": "long" for i in range(1000)})
    return c.bulk(0, "t", [(i, {"f999": 1}) for i in range(70_000)])[0]

def dotted(c):
    """empty documents, in 32 shards whose 1,000 fields have names of 126 steps"""
    create(c, 32, 1, {f"{i}" + ".a" * 125: "long" for i in range(1000)})
    return c.bulk(0, "t", [(i, {}) for i in range(300)])[0]

def keys(c):
    """an update with 1.6 million keys"""
    create(c, 1, 1, {"n": "long"})
    return c.call(0, "POST", "/t/_update/1", '{"doc":{' + ",".join(f'"{i:x}":0' for i in range(1_620_000)) + "}}")[0]

def stored(c):
    """queries of a late field, and tiny updates, in 8 groups that each hold a document of 16 MB"""
    create(c, 8, 8, {"n": "long"}); c.load("t", 100, lambda i: {})
    ids = [row[0] for row in c.sql(0, "SELECT min(_id) FROM t GROUP BY _shard")[1]["rows"]]
    for i in ids:
        while c.call(0, "PUT", f"/t/_doc/{i}", utf8({"late": "€" + "x" * 16_000_000}))[0] == 429: time.sleep(.5)
    c.stop(0, "TERM"); c.start(0); c.green()
    c.call(0, "PUT", "/t/_mapping", {"properties": {"late": {"type": "keyword"}}})
    return (together(8, lambda i: c.sql(0, f"SELECT count(late) FROM t WHERE _shard = {i}", cache=False)),
            c.call(0, "POST", "/t/_bulk", "".join('{"update":{"_id":"%s"}}\n{"doc":{"n":1}}\n' % i for i in ids))[0])

ended = []
for case, heap in ((words, "256m"), (sparse, "256m"), (dotted, "256m"), (keys, "192m"), (stored, "512m")):
    if sys.argv[1:] and case.__name__ not in sys.argv[1:]: continue
    with Cluster(1, heap, "-Dcutline.cores=8") as c:
        answer = case(c); time.sleep(2); lived = c.alive(0)
        try:
            if lived: c.stop(0)
            c.start(0)
            while c.alive(0) and c.call(0, "GET", "/t/_count")[0] != 200: time.sleep(.5)
        except subprocess.CalledProcessError: pass
        time.sleep(2); say(f"{case.__doc__}: {answer}; the node", "lives," if lived else "ENDED,", "and", "starts again" if c.alive(0) else "ENDS at its next start")
        if not (lived and c.alive(0)): ended.append(case.__name__)
print("BUG: legal documents ended a node: " + ", ".join(ended) if ended else "ok"); sys.exit(bool(ended))
