"""Models what a worker holds for an origin's keys, at Harborline's size and at ten times that. See journal/ten-times-the-keys.md."""

import math

ZIPF = 0.9
ROWS_A_NODE = 500e6
REPLICAS = 3
ORDER_WRITES_A_SUPPLIER = 19_000 / 60e6
CHANGES_A_SUPPLIER = 1_000 / 60e6

# Bytes for each key.
TEXT = 48  # its spelling, its end, its hash and its share of the table
NUMBER = 4
CLASS = 4
HOME = 12  # with the way back to its number


def keys_with_rows(keys: float, rows: float) -> tuple[float, float]:
    """How many keys have any of a node's rows, and the chance that the next row's key has none yet."""
    steps = 20_000
    edges = [0.5 * (2 * keys + 1) ** (step / steps) for step in range(steps + 1)]
    whole = edges[-1] ** (1 - ZIPF) - edges[0] ** (1 - ZIPF)
    present = unseen = 0.0
    for low, high in zip(edges, edges[1:], strict=False):
        share = (high ** (1 - ZIPF) - low ** (1 - ZIPF)) / whole
        absent = math.exp(-rows * share / (high - low))
        present += (high - low) * (1 - absent)
        unseen += share * absent
    return present, unseen


def report(keys: float, orders: float) -> None:
    sets = orders / ROWS_A_NODE
    own, unseen = keys_with_rows(keys, ROWS_A_NODE)
    print(f"{keys / 1e6:.0f} million keys on {sets * REPLICAS:.0f} nodes: each has rows of {own / 1e6:.0f} million")
    print(f"  a new row's key is new to its node {100 * unseen:.0f} times in 100")
    print(f"  a second brings a node {keys * CHANGES_A_SUPPLIER:.0f} changes of the origin,", end=" ")
    print(f"and {keys * ORDER_WRITES_A_SUPPLIER / sets:.0f} writes")
    designs = {
        "every key on every node": (keys * (TEXT + NUMBER + CLASS + HOME), 0.0),
        "the same, with the text in a file": (keys * (NUMBER + CLASS + HOME), keys * TEXT),
        "the same, with homes only for keys with rows": (keys * (NUMBER + CLASS) + own * HOME, keys * TEXT),
        "only keys with rows": (own * (TEXT + NUMBER + CLASS + HOME) + keys / 8, 0.0),
        "only keys with rows, with the text in a file": (own * (NUMBER + CLASS + HOME) + keys / 8, own * TEXT),
        "ids from a shared directory": (keys * TEXT / sets + keys * (CLASS + 1 / 8) + own * (NUMBER + HOME), 0.0),
    }
    for name, (memory, disk) in designs.items():
        print(f"  {name}: {memory / 1e9:.1f} GB of memory, {disk / 1e9:.1f} GB of files")


report(60e6, 4e9)
report(600e6, 40e9)
