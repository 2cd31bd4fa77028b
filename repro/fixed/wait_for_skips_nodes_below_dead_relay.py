"""docs/reference/documents.md: `refresh=wait_for` waits until SQL sees the write on every node that is not over 1.5 s late.
Among 18 nodes, just after a relay of cuts has died, it returns at once, and sound nodes below that relay answer without the write."""
from lib.large import *
with large_cluster() as c:
    c.green(); c.create("o", 1, {"k": "long"}); c.green(); c.load("o", 10, lambda i: {"k": i})
    top = assembler(c); hosts = {int(copy["node"][1:]) for copy in c.call(0, "GET", "/_cat/shards?format=json")[1]}
    leader = next(int(copy["node"][1:]) for copy in c.call(0, "GET", "/_cat/shards?format=json")[1] if "p" in copy.values())
    # A branch that leads no shard, such as one of nodes that only coordinate. The first five by name vote on the metadata.
    fit = [n for n, below in branches(c).items() if n not in hosts and n not in in_order(c)[:5] and not {top, leader} & set(below)]
    if not fit: cannot_stage("every branch is in use")
    relay = fit[0]; reader = branches(c)[relay][0]
    def write_and_read(k):
        began = time.time(); written = c.call(leader, "PUT", f"/o/_doc/new{k}?refresh=wait_for", {"k": k}); returned = time.time()
        if written[0] != 201: cannot_stage(brief(written))
        first = answer = c.sql(reader, f"SELECT count(*) FROM o WHERE k = {k}", cache=False)
        while answer[0] != 200 or answer[1]["rows"] != [[1]]:
            if time.time() > returned + 20: cannot_stage("the write never showed")
            time.sleep(.02); answer = c.sql(reader, f"SELECT count(*) FROM o WHERE k = {k}", cache=False)
        say(f"the write took {returned - began:.2f} s; then n{reader} answered {brief(first)}, and had it {time.time() - returned:.2f} s after it returned")
        return first[0] == 200 and first[1]["rows"] == [[0]] and time.time() - returned < 1.5, written
    time.sleep(6)
    if any(write_and_read(k)[0] for k in range(100, 105)): cannot_stage("it is missed even with no fault")
    say(f"killing n{relay}, which relays to {branches(c)[relay]}"); c.signal(relay, "KILL")
    missed, written = write_and_read(200)
    if missed:
        print(f"BUG: n{reader} is sound and under 1.5 s late, and lacked a write that refresh=wait_for had confirmed: {json.dumps(written[1])}"); sys.exit(1)
    print("ok")
