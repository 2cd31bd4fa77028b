"""Promise 8: a write waits for no other group. Eight clients send texts of 15 MB to one index. Another index takes small writes, and now and
then a document of 1.1 MB. That waits for the flushes of the first index's texts, and the small writes wait behind it.
With `control`, the document is of 0.9 MB. With `mapped` it is of 2 MB and kept twice, and with `wider` of 8 MB. With `one-shard` all the texts go to one shard.
With `many-indices` each client has an index of its own.
With `kill`, that index's leader dies just after one, and a third index is queried."""
import itertools, string, sys
from lib import *

CONTROL, KILL, LIMIT = "control" in sys.argv, "kill" in sys.argv, 4
INDICES, GROUPS = (8, 1) if "many-indices" in sys.argv else (1, 1 if "one-shard" in sys.argv else 12)
words = ("".join(letters) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=5))
texts = [json.dumps({"body": " ".join(itertools.islice(words, 2_500_000))}) for _ in range(3)]
large = {"k": 0, "pad": "x" * (900_000 if CONTROL else 8_000_000 if "wider" in sys.argv else 1_100_000)}
if "mapped" in sys.argv: large = {"k": 0, "body": "some text " * 200_000}

with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    for n in range(INDICES):
        reply = c.call(0, "PUT", f"/texts{n}", {"settings": {"number_of_shards": GROUPS, "number_of_groups": GROUPS}, "mappings": {"properties": {"body": {"type": "text"}}}})
        if reply[0] != 200: print("could not create the index:", brief(reply)); sys.exit(2)
    c.create("other", 1, {"k": "long", "body": "text"}); c.create("third", 1, {"k": "long"}); c.green(); c.load("other", 300, lambda i: {"k": i})
    leader = next(int(row["node"][1:]) for row in c.call(0, "GET", "/_cat/shards?format=json")[1] if (row["index"], row["prirep"]) == ("other", "p"))
    a, b = [n for n in range(3) if n != leader]
    wide, small, queries, third_queries, over = [], [], [], [], threading.Event()
    def repeat(seen, gap, send):
        for i in itertools.count():
            began = time.time(); reply = send(i); seen.append((time.time() - began, *reply))
            if over.wait(gap): return
    for n in range(8): spawn(repeat, wide, .5, lambda i, n=n: c.call((a, b)[n % 2], "PUT", f"/texts{n % INDICES}/_doc/{n}-{i}", texts[i % 3]))
    threads = [spawn(repeat, small, .1, lambda i: c.call(a, "PUT", f"/other/_doc/{i}", {"k": i}))]
    threads += [spawn(repeat, seen, .2, lambda i, index=index: c.sql(b, f"SELECT count(*) FROM {index}", cache=False)) for index, seen in (("other", queries), ("third", third_queries))]
    time.sleep(20); before = max(wait for wait, *_ in small)
    if before > LIMIT: print("could not stage: the machine is too slow"); sys.exit(2)
    for i in range(1 if KILL else 3): spawn(c.call, a, "PUT", f"/other/_doc/large{i}", large); time.sleep(1 if KILL else 8)
    if KILL: c.stop(leader); time.sleep(25)
    over.set()
    for thread in threads: thread.join()
slowest, failed = max(wait for wait, *_ in small), [reply for _, *reply in small + queries + third_queries if reply[0] not in (200, 201)]
age = max(reply["cut"]["age_ms"] for _, status, reply in queries if status == 200) / 1000
third = max(reply["cut"]["age_ms"] for _, status, reply in third_queries if status == 200) / 1000
say(f"{len(wide)} wide texts. The slowest small write took {before:.1f} s before, and {slowest:.1f} s in all. Oldest cut: {age:.1f} s, and {third:.1f} s for the third index. Slowest query: {max(wait for wait, *_ in queries):.1f} s")
if slowest > (5 if KILL else LIMIT) or max(age, third) > 5 or failed: print(f"BUG: a small write took {slowest:.1f} s, a cut aged {age:.1f} s, and {len(failed)} requests failed", *map(brief, failed[:1])); sys.exit(1)
print("ok")
