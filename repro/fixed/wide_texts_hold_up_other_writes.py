"""Promise 8: a write waits for no other group. Three clients send texts of 15 MB to one index without a stop. Another index takes bulks of
short texts, far below its capacity, and single writes. Its flushes wait for those of the wide texts, and its writes wait for its flushes."""
import itertools, string, sys
from lib import *

SECONDS, LIMIT = 60, 4
words = ("".join(letters) for letters in itertools.product(string.ascii_lowercase + string.digits, repeat=5))
texts = [json.dumps({"body": " ".join(itertools.islice(words, 2_500_000))}) for _ in range(4)]
short = " ".join(itertools.islice(words, 300))

with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    reply = c.call(0, "PUT", "/texts", {"settings": {"number_of_shards": 8, "number_of_groups": 8}, "mappings": {"properties": {"body": {"type": "text"}}}})
    if reply[0] != 200: print("could not create the index:", brief(reply)); sys.exit(2)
    c.create("other", 1, {"body": "text"}); c.green(); c.load("other", 3000, lambda i: {"body": short}, 200)
    wide, ordinary, until = [], [], time.time() + SECONDS
    def repeat(seen, gap, send):
        for i in itertools.count():
            began = time.time()
            if began > until: return
            s, r = send(i); seen.append((time.time() - began, max(item["index"]["status"] for item in r["items"]) if s == 200 and "items" in r else s))
            time.sleep(max(0, began + gap - time.time()))
    threads = [spawn(repeat, wide, .5, lambda i, n=n: c.call(n, "PUT", f"/texts/_doc/{n}-{i}", texts[i % 4])) for n in range(3)]
    threads.append(spawn(repeat, ordinary, .2, lambda i: c.bulk(i % 3, "other", [(f"{i}-{j}", {"body": short}) for j in range(100)])))
    threads.append(spawn(repeat, ordinary, .05, lambda i: c.call(i % 3, "PUT", f"/other/_doc/{i}", {"body": "one"})))
    for thread in threads: thread.join()
    dead = [n for n in range(3) if not c.alive(n)]
slowest, failed = max(wait for wait, _ in ordinary), [status for _, status in ordinary if status not in (200, 201)]
say(f"{sum(status == 201 for _, status in wide)} of {len(wide)} wide texts were saved; the slowest ordinary writes:", [round(wait, 1) for wait, _ in sorted(ordinary)[-8:]])
if slowest > LIMIT or failed or dead: print(f"BUG: the slowest of {len(ordinary)} ordinary writes took {slowest:.1f} s, {len(failed)} failed {sorted(set(failed))}, exited: {dead}"); sys.exit(1)
print("ok")
