"""The faults of clocks for `promise_check.py --own-clocks`.

Those marked `single` are pauses of one node, so promise 6 applies. The others may cost time. An answer's age is not judged
if its node's clock has lost time together with enough others to vouch for it, which is outside the fault model. All else is.
"""

import time
from collections.abc import Callable, Iterator

from lib.clocks import Clocks
from lib.promise_faults import Faults, single
from lib.promise_lab import now


class ClockFaults(Faults):
    own_clocks: Clocks

    def turns(self, pause: float) -> Iterator[None]:
        end = now() + self.seconds
        while now() < end:
            yield
            time.sleep(self.lot.uniform(0, pause))
        self.own_clocks.mend()

    def span(self, longest: float) -> float:
        """From 10 ms up, with each order of magnitude as likely as another."""
        return float(0.01 * (longest / 0.01) ** self.lot.random())

    def note_loss(self, nodes: list[int], seconds: float) -> None:
        """Their clocks lose time from now on, for at most so long."""
        self.now["fewest_vouching"] = 2 if self.lab.count < 4 else 3
        self.now.setdefault("losses", []).extend([n, now(), now() + seconds] for n in nodes)

    def end_losses(self, nodes: list[int]) -> None:
        for loss in self.now.get("losses", []):
            if loss[0] in nodes:
                loss[2] = min(loss[2], now())

    def stop_clocks(self, nodes: list[int], seconds: float) -> None:
        self.note_loss(nodes, seconds + 0.1)
        self.own_clocks.suspend(nodes, seconds)

    def set_rate(self, n: int, rate: float) -> None:
        self.own_clocks[n].run_at(rate)
        self.end_losses([n])
        if rate < 1:
            self.note_loss([n], self.seconds)

    @single
    def suspend(self, v: int) -> None:
        self.own_clocks.suspend([v], self.seconds)
        time.sleep(3)
        self.own_clocks.mend()

    @single
    def stopping_clock(self, v: int, longest_ms: int = 3000) -> None:
        for _ in self.turns(0.3):
            self.own_clocks.suspend([v], self.span(longest_ms / 1000))

    def jumping_clock(self, v: int, longest_ms: int = 15000) -> None:
        for _ in self.turns(0.5):
            self.own_clocks[v].jump(self.span(longest_ms / 1000))

    def clock_rate(self, v: int, percent: int = 300) -> None:
        self.own_clocks[v].run_at(percent / 100)
        self.wait()
        self.own_clocks.mend()

    def stopping_pair(self, v: int, longest_ms: int = 4000) -> None:
        """One host stops both its guests. Among four nodes or more, their cuts' ages must stay right."""
        pair = self.now["victims"] = [v, self.lot.choice(self.lab.others(v))]
        for _ in self.turns(1):
            self.stop_clocks(pair, self.span(longest_ms / 1000))

    def stopping_clocks(self, v: int, longest_ms: int = 1000) -> None:
        """Several nodes stop together, so their clocks agree with one another."""
        nodes = list(self.everyone())
        for _ in self.turns(0.2):
            self.stop_clocks(self.lot.sample(nodes, self.lot.randint(2, len(nodes))), self.span(longest_ms / 1000))

    def wild_clocks(self, v: int, blows: int = 0) -> None:
        """Every clock stops, jumps and changes its rate. With `blows`, nodes are also cut off, slowed and killed."""
        lab, lot, nodes = self.lab, self.lot, list(self.everyone())
        moves: list[Callable[[int], object]] = [
            lambda n: self.set_rate(n, lot.choice([0.05, 0.3, 1, 3, 8])),
            lambda n: self.own_clocks[n].jump(self.span(1)),
            lambda n: self.stop_clocks([n], self.span(1)),
        ]
        strikes: list[Callable[[int], object]] = [
            lambda n: lab.split([n], lab.others(n)),
            lambda n: lab.split([n], [lot.choice(lab.others(n))]),
            lambda n: lab.delay(n, lot.choice([20, 100, 400])),
            lambda n: self.stop_clocks([n], 4),
            lambda n: lab.kill(n),
        ]
        next_blow = now()
        for _ in self.turns(0.2):
            lot.choice(moves)(lot.choice(nodes))
            if blows and now() > next_blow:
                self.calm()
                lot.choice(strikes)(lot.choice(nodes))
                next_blow = now() + lot.uniform(3, 7)
        self.calm()
        self.end_losses(nodes)
