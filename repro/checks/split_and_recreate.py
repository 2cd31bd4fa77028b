"""Two of six nodes, which hold two of a shard's three copies, are cut off. The rest delete the index and make it again."""
from lib.links import *
links = Links(6)
with Cluster(6, "1g", "-Dcutline.cores=1") as c:
    c.create("t", 12, {"v": "keyword"}); c.green()
    a = assembler(c); copies = {}
    for s in c.call(0, "GET", "/_cat/shards?format=json")[1]: copies.setdefault(int(s["shard"]), set()).add(int(s["node"][1:]))
    ids = {c.call(0, "PUT", f"/t/_doc/k{i}", {"v": "old"})[1]["_shard"]: f"k{i}" for i in range(100)}
    shard, away = next((s, sorted(on - {a})[:2]) for s, on in copies.items()); key = ids[shard]
    rest = [n for n in range(6) if n not in away]; say("cutting off", away, "with two of shard", shard, "'s copies")
    links.split(away, rest); time.sleep(8)
    say("DELETE /t on n%d:" % a, brief(c.call(a, "DELETE", "/t"))); say("PUT /t:", brief(c.call(a, "PUT", "/t", {"settings": {"number_of_shards": 12}, "mappings": {"properties": {"v": {"type": "keyword"}}}})))
    say("PUT new, same side:", brief(c.call(a, "PUT", f"/t/_doc/{key}", {"v": "new"}), 120))
    for wait in (0, 40):
        time.sleep(wait)
        say("GET, far side:", brief(c.call(away[0], "GET", f"/t/_doc/{key}")))
        say("PUT, far side:", brief(c.call(away[0], "PUT", f"/t/_doc/{key}", {"v": f"acknowledged {wait} s later"})))
    links.heal(); c.green(); time.sleep(3)
    say("healed. GET on each node:", [brief(c.call(n, "GET", f"/t/_doc/{key}"))[-40:] for n in range(6)])
