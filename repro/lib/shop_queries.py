"""Random panels for join_check.py, in SQL that SQLite reads too. `{name}` is a hole that each use fills afresh."""

import random
import re
from collections.abc import Callable
from typing import Any

from lib.shop_writes import AREAS, DAY, KINDS, STATES, TIERS, TODAY, WORDS, ZONES, instant, skewed


def moment(lot: random.Random) -> str:
    millis = TODAY - skewed(lot, 450) * DAY
    return instant(millis + lot.choice([0, 0, 1, -1, lot.randrange(DAY)]))


HOLES: dict[str, Callable[[random.Random], Any]] = {
    "zone": lambda lot: (ZONES + ["nowhere"])[skewed(lot, 9)],
    "kind": lambda lot: lot.choice(KINDS),
    "stars": lambda lot: lot.randint(4, 21) / 4,
    "staff": lambda lot: skewed(lot, 5000),
    "word": lambda lot: lot.choice(WORDS),
    "state": lambda lot: lot.choice(STATES),
    "at": moment,
    "lately": lambda lot: instant(TODAY - lot.choice([0, DAY, lot.randrange(6 * DAY), 3 * DAY - 1])),
    "cents": lambda lot: skewed(lot, 10**6) - 1,
    "pid": lambda lot: skewed(lot, 100),
    "code": lambda lot: f"ké{skewed(lot, 500)}",
    "tier": lambda lot: lot.choice(TIERS),
    "area": lambda lot: lot.choice(AREAS),
    "month": lambda lot: lot.randint(1, 12),
    "limit": lambda lot: lot.choice([1, 5, 20, 100]),
}
OF_STORES = """s.zone = {zone}; s.zone = {zone} AND s.stars >= {stars}; s.zone = {zone} AND s.stars >= {stars}; s.kind = {kind}
    ; s.kind = {kind} AND s.live; s.zone IN ({zone}, {zone}, {zone}); (s.zone = {zone} OR s.kind = {kind}); s.stars < {stars}
    ; s.staff BETWEEN {staff} AND {staff}; s.zone = {zone} AND s.staff > {staff}; s.zone <> {zone}; s.zone IS NULL; true; true
    ; NOT s.live; s.live IS NOT TRUE; s.kind > {kind}; match(s.title, {word}); s.code = {code}; coalesce(s.zone, 'north') = {zone}
    ; s.kind LIKE 'kind1%'; s.zone NOT IN ({zone}, {zone}) AND s.kind = {kind}; s.stars * 100 > s.staff; s.code IS NULL
    ; s.live AND 12 / s.floors > 4; s.floors <> 0 AND 12 / s.floors < 5; s.stars = 0; s.floors >= 2 AND s.zone = {zone}"""
OF_SALES = """true; true; true; o.at >= {at}; o.at >= {at}; o.at > {at}; o.at < {at}; o.at BETWEEN {at} AND {at}; o.state = {state}
    ; o.state <> {state}; o.state = {state} AND o.at >= {at}; o.cents > {cents}; o.at IS NULL; match(o.note, {word}); o.pid = {pid}
    ; o.pid = {pid} AND o.at >= {at}; (o.at >= {at} OR o.state = {state}); o.qty <= 0"""
OF_MANY_STORES = """true; true; s.live; NOT s.live; s.live IS NOT TRUE; s.zone <> {zone}; s.zone IS NOT NULL; s.stars >= 2
    ; s.kind <> {kind}; s.live AND 12 / s.floors > 2; s.zone NOT IN ({zone}, {zone}) AND s.stars < 5"""
OF_FEW_DAYS = """o.at >= {lately}; o.at > {lately}; o.at BETWEEN {lately} AND {lately}; o.at >= {lately} AND o.state = {state}
    ; o.at >= {lately} AND o.cents > {cents}; o.at >= {lately} AND match(o.note, {word}); o.at >= {lately} AND o.qty % 2 = 0
    ; o.at >= {lately} AND o.code <> {code}; o.at < '2025-11-30T00:00:00.000Z'"""
OF_PEOPLE = "p.tier = {tier}; p.area = {area} AND p.tier <> {tier}; true"
GROUPS = """s.kind; s.kind; s.zone; s.stars; s.live; s.code; s.code; s.title; s.staff; o.state; o.qty; o.code; o.pid
    ; date_trunc('day', o.at); date_trunc('month', o.at); s.stars >= 3; s.zone || s.kind; s.floors"""
SUMS = """count(*); count(*); count(*); sum(o.cents); sum(o.cents); sum(o.cents); sum(o.qty); count(o.cents); count(s.zone); avg(o.qty)
    ; min(o.cents); max(o.cents); max(o.at); min(o.at); min(s.title); max(s.stars); sum(s.staff); count(DISTINCT o.pid)
    ; count(DISTINCT s.code); count(DISTINCT s._id); sum(o.cents) FILTER (WHERE o.state = {state}); sum(o.cents * o.qty)
    ; percentile_disc(0.5) WITHIN GROUP (ORDER BY o.cents)
    ; sum(CASE WHEN s.live THEN o.cents ELSE 0 END); sum(o.qty * s.staff); count(*) FILTER (WHERE o.at >= {at})"""
CELLS = """o.state = {state}; o.state IS NULL; o.state <> {state}; extract(month FROM o.at) = {month}; s.zone = {zone}; s.live
    ; extract(month FROM o.at) IN ({month}, 12) OR o.at IS NULL; o.qty > {month} AND s.kind = {kind}; s.zone IS NULL"""
PIVOTS = """sum(CASE WHEN ? THEN o.cents END); sum(CASE WHEN ? THEN o.cents ELSE 0 END); count(*) FILTER (WHERE ?)
    ; sum(CASE WHEN ? THEN 1 ELSE 0 END); max(o.cents) FILTER (WHERE ?); count(CASE WHEN ? THEN o.qty END)"""
TOTALS = """count(*); sum(o.cents); avg(o.qty); count(o.cents); count(s.code); max(s.stars); sum(s.floors); count(DISTINCT s.kind)
    ; sum(coalesce(s.floors, 7)); count(*) FILTER (WHERE s.code IS NULL); sum(o.qty) FILTER (WHERE o.state = {state})"""
COLUMNS = "o.cents; o.at; o.state; o.code; o.note; o.qty; s.title; s.zone; s.stars; s.live; s.staff; s.code"
KEYS = "o.code = s.code; " * 8 + "o.num = s.num; o.num = s.num; o.code = s.code AND o.num = s.num; o.num + 1 = s.num"


MANY_VALUES = re.compile(r"s\.(staff|title|_id)|\.num|o\.note|DISTINCT|\|\|")


def panel(lot: random.Random, windows: bool = False) -> str:
    """A query whose rows are determined. Their order is too, if it has a LIMIT. Most are plain, and so suit sets of classes."""
    is_plain = lot.random() < 0.6

    def some(choices: str, count: int = 1) -> str:
        allowed = [choice.strip() for choice in choices.split(";") if not (is_plain and MANY_VALUES.search(choice))]
        return ", ".join(dict.fromkeys(lot.sample(allowed, count)))

    def order(by: str) -> str:
        return f"{by} {lot.choice(['DESC NULLS FIRST', 'DESC NULLS LAST'] * 2 + ['NULLS LAST', 'NULLS FIRST'])}"

    key, stores, sales = some(KEYS), some(OF_STORES), some(OF_SALES)
    if windows:
        stores, sales = some(OF_MANY_STORES), some(OF_FEW_DAYS)
    sums, groups = some(SUMS, lot.choice([1, 2, 2, 4])), some(GROUPS, lot.choice([1, 1, 2]))
    if lot.random() < 0.4:
        sums = "count(*), sum(o.cents)"
    inner = f"sales o JOIN stores s ON {key} WHERE {stores} AND {sales}"
    joined = lot.choice(
        [inner] * (20 if is_plain else 8)
        + [
            f"sales o LEFT JOIN stores s ON {key} WHERE {sales}",
            f"sales o LEFT JOIN stores s ON {key} AND {stores} WHERE {sales}",
            f"sales o LEFT JOIN stores s ON {key} WHERE {stores} AND {sales}",
            f"stores s LEFT JOIN sales o ON {key} AND {sales} WHERE {stores}",
            f"sales o JOIN stores s ON {key} AND o.qty < s.stars WHERE {stores} AND {sales}",
            f"sales o JOIN stores s ON o.code IS NOT DISTINCT FROM s.code WHERE s.kind = {{kind}} AND {sales}",
        ]
    )
    three = f"sales o JOIN stores s ON {key} {lot.choice(['', '', 'LEFT'])} JOIN people p ON o.pid = p.pid"
    three += f" WHERE {stores} AND {sales} AND {some(OF_PEOPLE)}"
    negated, by_sum = lot.choice(["", "NOT"]), some("sum(o.cents); sum(o.cents); count(*); sum(o.qty); max(o.cents)")
    top, first = some("s.code; s.code; s._id; s.title; o.code"), some("o.at; o.at; o.at; o.cents; s.stars")
    rows, page = f"o._id, s._id, {some(COLUMNS, 3)}", "LIMIT {limit}" + lot.choice(["", "", "", " OFFSET 30"])
    cell, conditions = some(PIVOTS), [some(CELLS), some(CELLS)]
    pivot = ", ".join(cell.replace("?", lot.choice(conditions)) for _ in range(6))
    rolled, totals = some("s.kind; s.zone; s.stars; o.state; o.qty; s.floors", 2), some(TOTALS, 3)
    outer = f"sales o LEFT JOIN stores s ON {key} AND {lot.choice([stores, 'true'])}"
    outer += lot.choice(["", "", f" LEFT JOIN people p ON o.pid = p.pid AND {some(OF_PEOPLE)}"])
    outer += f" WHERE {lot.choice([sales, 'true'])} AND "
    outer += lot.choice(["true"] * 4 + ["s.code IS NULL", "s.zone IS NULL", "(s.live OR o.qty > 3)", "{month} > 4"])
    label = lot.choice(["s.title", "s.title, s.stars", "s.staff, s.live"])
    by_label = ", ".join(map(order, [by_sum, *label.split(", ")]))
    return lot.choice(
        [f"SELECT {groups}, {totals} FROM {outer} GROUP BY {groups}"] * 3
        + [f"SELECT {totals} FROM {outer}"]
        + [f"SELECT {groups}, {pivot}, count(*) FROM {joined} GROUP BY {groups}", f"SELECT {pivot} FROM {joined}"]
        + [f"SELECT {rolled}, {sums} FROM {joined} GROUP BY ROLLUP ({rolled})"] * 2
        + [f"SELECT {label}, {by_sum} FROM {inner} GROUP BY {label} ORDER BY {by_label} {page}"] * 2
        + [f"SELECT {groups}, {sums} FROM {joined} GROUP BY {groups}"] * 6
        + [f"SELECT {sums} FROM {joined}"] * 2
        + [f"SELECT {rows} FROM {joined} ORDER BY {order(first)}, {order('1')}, {order('2')} {page}"] * 3
        + [f"SELECT {top}, {by_sum} FROM {joined} GROUP BY 1 ORDER BY {order('2')}, {order('1')} {page}"] * 3
        + [f"SELECT p.area, {sums} FROM {three} GROUP BY 1"] * 2
        + [
            f"SELECT {rows} FROM {joined} AND {some('o.pid = {pid}; s.kind = {kind} AND s.zone = {zone}')}",
            f"SELECT p.tier, count(*), sum(o.cents) FROM sales o"
            f" JOIN people p ON o.pid = p.pid WHERE {sales} AND {some(OF_PEOPLE)} GROUP BY 1",
            f"SELECT count(*), sum(s.staff) FROM stores s WHERE {stores}"
            f" AND {negated} EXISTS (SELECT 1 FROM sales o WHERE {key.replace(' + 1', '')} AND {sales})",
            f"SELECT o.state, count(*), sum(o.cents) FROM sales o WHERE {sales} AND o.code {negated} IN"
            f" (SELECT s.code FROM stores s WHERE {stores} {lot.choice(['', 'AND s.code IS NOT NULL'])}) GROUP BY 1",
            f"SELECT count(*), sum(o.cents) FROM sales o WHERE {sales}"
            f" AND {negated} EXISTS (SELECT 1 FROM stores s WHERE {key} AND {stores})",
        ]
    )


def class_panel(lot: random.Random, windows: bool = False) -> str:
    """One that asks only for a few small columns of the stores, so that nearly all go by classes."""

    def one(choices: str) -> str:
        return lot.choice(choices.split(";"))

    stores = one(
        "true; s.live; s.zone <> {zone}; s.live IS NOT TRUE" + "; s.zone = {zone}; s.kind = {kind}" * (not windows)
    )
    sales = one(OF_FEW_DAYS if windows else "true; o.at >= {at}; o.at >= {at}; o.state = {state}")
    key, sums = one("o.code = s.code; o.code = s.code; o.num = s.num"), one("sum(o.cents); max(o.cents); sum(o.qty)")
    return lot.choice(
        [
            f"SELECT {one('s.kind; s.zone; o.state')}, count(*), {sums} FROM sales o {one(';;LEFT')} JOIN stores s"
            f" ON {key} AND {stores} WHERE {sales} GROUP BY 1",
        ]
        * 3
        + [
            f"SELECT count(*), {sums} FROM sales o WHERE {sales}"
            f" AND {one(';NOT')} EXISTS (SELECT 1 FROM stores s WHERE {key} AND {stores})"
        ]
    )


def literal(value: Any) -> str:
    return "'" + value.replace("'", "''") + "'" if isinstance(value, str) else str(value)


def fill(text: str, lot: random.Random, binds: bool) -> tuple[str, list[Any]]:
    """Fills the holes with parameters, or with literals."""
    values: list[Any] = []

    class Filler(dict[str, str]):
        def __missing__(self, hole: str) -> str:
            value = HOLES[hole](lot)
            if not binds:
                return literal(value)
            values.append(value)
            return f"${len(values)}"

    return text.format_map(Filler()), values
