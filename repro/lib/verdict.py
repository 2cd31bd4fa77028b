"""How a reproduction ends: 0 with `ok`, 1 with `BUG: ...`, or 2 if it could not stage its case."""

import sys
from typing import Any, NoReturn

from lib import brief, say


def end(verdict: str, status: int) -> NoReturn:
    print(verdict)
    sys.exit(status)


def must(what: str, reply: tuple[int, Any]) -> None:
    say(what, brief(reply))
    if reply[0] != 200:
        end(f"could not stage: {what}", 2)
