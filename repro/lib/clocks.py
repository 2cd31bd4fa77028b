"""Gives each node of a Lab clocks of its own, which can stop, jump, and run fast or slow. Its timers follow them. Needs gcc."""

import mmap
import struct
import subprocess
import time

from lib.hypervisor import LOOK_UP
from lib.promise_lab import SLOW_SYNC, Lab

# The knob holds a count of its changes, and two settings, of which that count picks one.
SOURCE = r"""
#include <pthread.h>
struct setting { long turn, ahead, wall_behind; double rate_before, rate; };
static volatile struct { long changes; struct setting of[2]; } *dial;
__attribute__((constructor)) static void map_dial(void) {
  int f = open(getenv("CLOCK_KNOB"), O_RDONLY); dial = mmap(0, sizeof *dial, PROT_READ, MAP_SHARED, f, 0); close(f);
}
static long nanos(const struct timespec *t) { return t->tv_sec * 1000000000L + t->tv_nsec; }
static struct timespec spec(long n) { return (struct timespec) {n / 1000000000L, n % 1000000000L}; }
static long true_time(clockid_t id) { struct timespec t; REAL("clock_gettime")(id, &t); return nanos(&t); }
/* The boot clock is the monotonic one, since the jitter between two readings would make a standing clock go back. */
static long own_time(clockid_t id, double *rate) {
  for (;;) {
    long changes = dial->changes; struct setting s = dial->of[changes & 1]; struct timespec t;
    long monotonic = true_time(CLOCK_MONOTONIC), since = monotonic - s.turn, base = monotonic;
    if (id == CLOCK_REALTIME) { shifted_gettime(id, &t); base = nanos(&t); }
    *rate = since < 0 ? s.rate_before : s.rate;
    if (changes == dial->changes) return base + s.ahead + (long) (since * *rate) - since - (id == CLOCK_REALTIME) * s.wall_behind;
  }
}
int clock_gettime(clockid_t id, struct timespec *t) {
  double rate;
  if (!dial || (id != CLOCK_MONOTONIC && id != CLOCK_BOOTTIME && id != CLOCK_REALTIME)) return shifted_gettime(id, t);
  *t = spec(own_time(id, &rate));
  return 0;
}
/* Wakes early, as it may, so that a long wait follows a change of the clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  clockid_t id = deadline->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  double rate, left = nanos(deadline) - own_time(id, &rate);
  struct timespec until = spec(true_time(id) + (long) (left <= 0 ? 0 : left < 2e8 * rate ? left / rate : 2e8));
  int result = REAL("pthread_cond_timedwait")(condition, mutex, &until);
  return result == ETIMEDOUT && own_time(id, &rate) < nanos(deadline) ? 0 : result;
}
"""
SETTING = struct.Struct("qqqdd")
NOTICE = 20_000_000


class Clock:
    """One node's monotonic, boot and wall clocks, which move together. The first two never go back while it runs."""

    def __init__(self, path: str) -> None:
        with open(path, "w+b") as f:
            f.truncate(8 + 2 * SETTING.size)
            self.knob = mmap.mmap(f.fileno(), 0)
        self.changes, self.turn, self.ahead, self.wall_behind = 0, time.monotonic_ns(), 0, 0
        self.rate_before = self.rate = 1.0
        self.publish()

    def publish(self) -> None:
        self.changes += 1
        at = 8 + self.changes % 2 * SETTING.size
        SETTING.pack_into(self.knob, at, self.turn, self.ahead, self.wall_behind, self.rate_before, self.rate)
        self.knob[:8] = struct.pack("q", self.changes)

    def jump(self, seconds: float) -> None:
        self.ahead += int(seconds * 1e9)
        self.publish()

    def run_at(self, rate: float) -> None:
        """The change is announced ahead, or a clock that slows down would be seen to go back."""
        turn = time.monotonic_ns() + NOTICE
        self.ahead += int((turn - self.turn) * (self.rate - 1))
        self.turn, self.rate_before, self.rate = turn, self.rate, rate
        self.publish()
        time.sleep(NOTICE / 1e9)

    def mend(self) -> None:
        """It runs at the right rate again, and the wall clock is set right."""
        self.run_at(1)
        self.wall_behind = self.ahead
        self.publish()


class Clocks(dict[int, Clock]):
    """Make it before the nodes start."""

    def __init__(self, lab: Lab) -> None:
        self.lab, library = lab, f"{lab.mem}/clocks.so"
        source = SLOW_SYNC.replace("int clock_gettime(", "static int shifted_gettime(") + SOURCE + LOOK_UP
        command = ["gcc", "-w", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-o", library, "-xc", "-", "-ldl"]
        subprocess.run(command, input=source.encode(), check=True)
        for n in lab.nodes:
            self[n] = Clock(f"{lab.mem}/clock{n}")
            lab.extra[n] = lab.extra.get(n, {}) | {"LD_PRELOAD": library, "CLOCK_KNOB": f"{lab.mem}/clock{n}"}

    def suspend(self, nodes: list[int], seconds: float) -> None:
        """Pauses the nodes as a hypervisor does: they wake with the time at which they stopped."""
        since = self.freeze(nodes)
        time.sleep(seconds)
        self.thaw(nodes, since)

    def freeze(self, nodes: list[int]) -> float:
        for n in nodes:
            self.lab.signal(n, "STOP")
        time.sleep(0.005)
        return time.monotonic()

    def thaw(self, nodes: list[int], since: float) -> None:
        for n in nodes:
            self[n].jump((since - time.monotonic()) * self[n].rate)
            self.lab.signal(n, "CONT")

    def mend(self) -> None:
        for clock in self.values():
            clock.mend()
