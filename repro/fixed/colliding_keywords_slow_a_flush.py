"""What a document says must not stop writes. A flush puts its keywords in Lucene's own table, whose MurmurHash has a seed, but some pairs of
words collide in it under every seed. So a few megabytes of keywords take a flush time quadratic in their number, and other flushes queue behind it.
This compares the CPU time that the node needs for such keywords with that for others of the same size."""
import itertools, sys
from lib import *

BITS, C1, C2, M = 16, 0xCC9E2D51, 0x1B873593, 1 << 32
def rotated(word, by): return (word << by | word >> 32 - by) % M
def mixed(word): return rotated(word * C1 % M, 15) * C2 % M
def unmixed(word): return rotated(word * pow(C2, -1, M) % M, 17) * pow(C1, -1, M) % M

def partners(flip):
    """Two words of valid UTF-8 that differ, once mixed, in this bit alone."""
    for letters in itertools.product("abcdefghijklmnopqrstuvwxyz", range(0xA1, 0x800), "0123456789"):
        for text in (letters[0] + chr(letters[1]) + letters[2], chr(letters[1]) + letters[0] + letters[2], letters[0] + letters[2] + chr(letters[1])):
            try: other = unmixed(mixed(int.from_bytes(text.encode(), "little")) ^ flip).to_bytes(4, "little").decode()
            except UnicodeDecodeError: continue
            if "\0" not in other: return text, other

# The hash turns the first word's bit 18 into bit 31, where the second word undoes it.
(a, b), (x, y) = partners(1 << 18), partners(1 << 31)

def cost(c, index, pieces):
    """The node's CPU seconds, until the keywords are in Lucene's files."""
    c.create(index, 1, {"name": "keyword"}, replicas=0); c.green()
    names = ["".join(parts) for parts in itertools.product(pieces, repeat=BITS)]
    used = lambda: sum(map(int, open(f"/proc/{c.nodes[0]['pid']}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    before = used()
    c.load(index, len(names), lambda i: {"name": names[i]})
    # Writes wait for a flush once the memtable is far over its size.
    c.load(index, 9, lambda i: {"pad": "x" * 8_000_000}, batch=1)
    return used() - before

with Cluster(1, "1g", "-Dcutline.cores=2") as c:
    cost(c, "warm", [a + x, b + x])
    plain, colliding = cost(c, "plain", [a + x, b + x]), cost(c, "colliding", [a + x, b + y])
    say(f"{plain:.0f} CPU-s for plain keywords, and {colliding:.0f} for those that collide")
slow = colliding > 2 * plain
print(f"BUG: {1 << BITS} keywords that collide cost a flush {colliding - plain:.0f} CPU-s more" if slow else "ok"); sys.exit(slow)
