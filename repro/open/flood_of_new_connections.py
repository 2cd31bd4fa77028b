"""Promise 9, for one-document bulks from a client that opens another connection whenever none is free. A busy node accepted connections slowly, and each
needed a thread before anything on it could be refused. The nodes get two cores and the client the rest, so that what is late here is late at the node.
An argument gives the multiple of what 32 clients get that is offered, which is otherwise 10. That is far below the capacity, since writes share log entries.
So the rate that is served is also judged by what 768 clients get afterwards. With `full`, twice that is offered."""
import collections, resource, sys; from lib import *; from checks.single_writes import offer; from lib.capacity import Served, judge; from lib.verdict import end
FULL = "full" in sys.argv
TIMES, SECONDS = float(sys.argv[1]) if sys.argv[1:] and not FULL else 10, 20

def saved_per_second(results): return sum(ok for _, end, ok, *_ in results if SECONDS / 2 <= end < SECONDS) / (SECONDS / 2)

def measure(clients=768): return saved_per_second(offer(addresses, None, SECONDS, "warm", clients))

def flood(rate):
    results = offer(addresses, rate, SECONDS, "flood"); dead = [n for n in range(3) if not c.alive(n)]
    statuses, wait = collections.Counter(r[3] for r in results), sorted(end - due for due, end, *_ in results)[len(results) * 99 // 100]
    text = f"offered {len(results) / SECONDS:.0f}/s, p99 to an answer {wait:.1f} s, {dict(statuses)}" + "".join(f"; n{n} exited" for n in dead)
    return Served(saved_per_second(results), wait <= 4 and set(statuses) <= {200, 429} and not dead, text)

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2); cores = sorted(os.sched_getaffinity(0)); os.sched_setaffinity(0, cores[:2])
with Cluster(3, "1g", "-Dcutline.cores=2") as c:
    os.sched_setaffinity(0, cores[2:] or cores); c.create("flood", 6, {"k": "long"}); c.green()
    addresses = [(host, int(port)) for host, port in (node["http"].split(":") for node in c.nodes)]
    if FULL: judge(measure, lambda capacity: [flood(2 * capacity)], .7)
    few = measure(32); served = flood(TIMES * few); capacity = max(few, measure())
text = f"saved {served.rate:.0f}/s, where 32 clients got {few:.0f} and the capacity is {capacity:.0f}: {served.text}"; say(text)
end(*(("ok", 0) if served.is_sound and served.rate >= .7 * max(few, min(capacity, TIMES * few)) else (f"BUG: {text}", 1)))
