"""For how long does ONE node that is cut off answer from an index that was deleted and made again?"""
from lib.links import *
links = Links(3)
with Cluster(3) as c:
    c.create("t", 3, {"v": "keyword"}); c.green(); c.call(0, "PUT", "/t/_doc/1?refresh=wait_for", {"v": "old"})
    a = assembler(c); x = (a + 1) % 3; c.sql(x, "SELECT v FROM t"); links.split([x], [n for n in range(3) if n != x])
    c.call(a, "DELETE", "/t"); c.create("t", 3, {"v": "keyword"}, 2, a); say("deleted, made again, PUT", c.call(a, "PUT", "/t/_doc/1", {"v": "new"})[0]); began = time.time()
    while time.time() - began < 32: r = c.sql(x, "SELECT v FROM t"); say(f"{time.time() - began:.0f} s later", brief(r, 110)); time.sleep(3)
