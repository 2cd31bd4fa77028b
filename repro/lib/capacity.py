"""Judges a flood by a capacity that is known not to have been measured too low.

Nodes get faster as they warm up. A flood that follows a low measurement offers too little, and has too little asked of
it. So the capacity is measured again afterwards. If that, or the flood itself, shows a higher one, the flood is
repeated at the higher one. Every flood must pass, so repeating can only turn a pass into a failure.
"""

from collections.abc import Callable
from typing import NamedTuple

from lib import say
from lib.verdict import end

ROUNDS, NOISE = 3, 1.15


class Served(NamedTuple):
    rate: float
    is_sound: bool
    text: str


def judge(measure: Callable[[], float], floods: Callable[[float], list[Served]], share: float) -> None:
    """Ends the script. Each flood must be sound, and be served at `share` of the capacity that it was given."""
    capacity = measure()
    for _ in range(ROUNDS):
        results = floods(capacity)
        for served in results:
            text = f"served {served.rate:.1f}/s of {capacity:.1f}, or {served.rate / capacity:.0%}: {served.text}"
            say(text)
            if served.rate < share * capacity or not served.is_sound:
                end(f"BUG: {text}", 1)
        rates = [served.rate for served in results]
        after = measure()
        say(f"the capacity afterwards is {after:.1f}/s")
        highest = max(after, *rates)
        if highest <= NOISE * capacity:
            if min(rates) < share * after:
                end(f"BUG: served {min(rates):.1f}/s, and the capacity afterwards was {after:.1f}", 1)
            end("ok", 0)
        capacity = highest
    end("could not stage: the capacity kept rising", 2)
