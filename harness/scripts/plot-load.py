#!/usr/bin/env python3
"""Draws the answers a second, and their p99, against the offered load as SVG. Each run is a line of its own, so the bad ones show.

Usage: plot-load.py < RUNS.csv > PLOT.svg, with columns version, run, offered, joins and p99.
"""
import collections
import csv
import math
import sys

WIDTH, HEIGHT, LEFT, TOP, GAP = 380, 280, 50, 50, 70
COLOURS = ["#0b62c4", "#c2570c", "#6b7280", "#15803d"]
LEAST_MILLIS, MOST_MILLIS = 1, 100_000

rows = [row for row in csv.DictReader(line for line in sys.stdin if not line.startswith("#")) if float(row["offered"])]
most_rate = 500 * math.ceil(max(float(row["offered"]) for row in rows) / 500)
most_answered = 500 * math.ceil(max(float(row["joins"]) for row in rows) / 500)
colours = dict(zip(dict.fromkeys(row["version"] for row in rows), COLOURS))


def height_of(millis):
    return TOP + HEIGHT * (1 - math.log(min(millis, MOST_MILLIS) / LEAST_MILLIS) / math.log(MOST_MILLIS / LEAST_MILLIS))


def height_of_rate(rate):
    return TOP + HEIGHT * (1 - rate / most_answered)


def text(x, y, words, anchor="middle", colour="#333"):
    print(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


def panel(left, column, title, ticks, height):
    text(left + WIDTH / 2, TOP - 8, title)
    text(left + WIDTH / 2, TOP + HEIGHT + 36, "joins a second offered, beside 20,000 writes")
    for tick in ticks:
        print(f'<path d="M{left} {height(tick):.0f}h{WIDTH}" stroke="#ddd"/>')
        text(left - 6, height(tick) + 4, f"{tick:,}", "end")
    for rate in range(0, most_rate + 1, 500):
        text(left + WIDTH * rate / most_rate, TOP + HEIGHT + 18, f"{rate:,}")
    runs = collections.defaultdict(list)
    for row in rows:
        runs[row["version"], row["run"]].append((left + WIDTH * float(row["offered"]) / most_rate, height(float(row[column]))))
    for (version, _), points in runs.items():
        line = " ".join(f"{x:.0f},{y:.0f}" for x, y in sorted(points))
        print(f'<polyline points="{line}" fill="none" stroke="{colours[version]}"/>')
        for x, y in points:
            print(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="2.5" fill="{colours[version]}"/>')


print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {LEFT + 2 * WIDTH + GAP + 30} {TOP + HEIGHT + 50}" '
      'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>')
for place, (version, colour) in enumerate(colours.items()):
    text(LEFT + 200 * place, 18, f"● {version}", "start", colour)
panel(LEFT, "joins", "answers a second", range(0, most_answered + 1, 500), height_of_rate)
panel(LEFT + WIDTH + GAP, "p99", "p99 of the answers, ms", [10**power for power in range(6)], height_of)
print("</svg>")
