"""One link breaks for 80 s, between the assembler and one other node. Every other pair can talk."""
from lib.links import *
N = int(os.environ.get("NODES", 5)); links = Links(N)
with Cluster(N, "1g", "-Dcutline.cores=2") as c:
    small_shop(c); say("healthy:", watch(c, list(range(N)), 8))
    for step in map(int, os.environ.get("STEPS", "1 3").split()):
        a = assembler(c); x = (a + step) % N; links.split([a], [x])
        say(f"link n{a} (assembler) to n{x} broken:", watch(c, [n for n in range(N) if n not in (a, x)], 80))
        links.heal(); say("green after", c.green()); time.sleep(20)
