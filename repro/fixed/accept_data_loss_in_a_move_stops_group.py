"""accept-data-loss on an intact index, with every node up, while a drain moves its replicas.

A group that is changing leaders just then is forced back to voters that the move goes on to delete, and stays red.
The command is repeated until it meets such a moment, and a node with no replica then hesitates for a second, which holds the
command up between its two steps. With the argument `control` the command is never run.
"""
import itertools, random, sys
from lib import *

ROUNDS = 20
control = "control" in sys.argv
acknowledged, writing = [], True

def write(c, writer):
    for i in itertools.count():
        if not writing: return
        status, reply = c.bulk(0, "books", [(f"{writer}-{i}-{k}", {"n": k}) for k in range(12)], timeout=1)
        if status == 200: acknowledged.extend(item["index"]["_id"] for item in reply["items"] if item["index"]["status"] == 201)
        time.sleep(.05)

def copies(c, node):
    return sum(row["node"] == node for row in c.call(0, "GET", "/_cat/shards?format=json")[1])

def forcings(c):
    return open(f"{c.dir}/n0.log").read().count("loss of writes to index [books]: [GroupChange")

def require_a_leader_everywhere(c):
    status, health = c.call(0, "GET", "/_cluster/health?wait_for_status=yellow&timeout=40s")
    if health["status"] == "red":
        print("BUG: red for 40 s with every node up:", health["problems"]); sys.exit(1)

def hesitate_at_each_forcing(c):
    log = open(f"{c.dir}/n0.log")
    while writing:
        time.sleep(.001)
        if "[GroupChange" in log.read():
            c.signal(3, "STOP"); time.sleep(random.uniform(.1, 1)); c.signal(3, "CONT")

with Cluster(4, "512m") as c:
    c.call(0, "PUT", "/_nodes/n3/_drain")
    c.create("books", 3, {"n": "long"}, replicas=0)
    c.call(0, "PUT", "/_nodes/n0/_drain")
    spawn(hesitate_at_each_forcing, c)
    writers = [spawn(write, c, writer) for writer in range(2)]
    for leaver, taker in itertools.islice(itertools.cycle([("n1", "n2"), ("n2", "n1")]), ROUNDS):
        c.call(0, "DELETE", f"/_nodes/{taker}/_drain"); c.call(0, "PUT", f"/_nodes/{leaver}/_drain")
        before = forcings(c)
        while copies(c, leaver):
            if control or forcings(c) > before:
                require_a_leader_everywhere(c); time.sleep(.2)
            else:
                reply = c.call(0, "POST", "/books/_accept_data_loss")
                if forcings(c) > before: say("accept-data-loss met a change of leader:", brief(reply))
        require_a_leader_everywhere(c)
        say("drained", leaver)
    writing = False
    for writer in writers: writer.join()
    status, answer = c.sql(0, "SELECT _id FROM books", freshness="latest")
    lost = set(acknowledged) - {row[0] for row in answer["rows"]}
    if lost:
        print(f"BUG: {len(lost)} of {len(acknowledged)} acknowledged writes are lost"); sys.exit(1)
print("ok")
