#!/usr/bin/env python3
"""Lists the dead links of Markdown pages, and fails if there is one. Links to other hosts are not followed.

    bin/check_links.py PAGE...

A link is dead if its file is missing, or if the page that it names has no heading with that anchor.
"""

import re
import sys
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

CODE_SPAN = re.compile(r"(`+).+?\1")
HEADING = re.compile(r"#{1,6} +(.*)")
TARGET = re.compile(r"\]\(([^)\s]+)\)")


def prose(page: Path) -> list[tuple[int, str]]:
    """The lines outside fenced code, with their numbers."""
    lines = []
    fenced = False
    for number, line in enumerate(page.read_text(encoding="utf-8").splitlines(), 1):
        if line.lstrip().startswith("```"):
            fenced = not fenced
        elif not fenced:
            lines.append((number, line))
    return lines


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them: lower case, no punctuation, hyphens for spaces, and a number after a repeat."""
    names = Counter(
        re.sub(r"[^\w -]", "", TARGET.sub("", heading[1]).strip().lower()).replace(" ", "-")
        for _, line in prose(page)
        if (heading := HEADING.match(line))
    )
    return {f"{name}-{repeat}" if repeat else name for name, count in names.items() for repeat in range(count)}


def is_dead(page: Path, target: str) -> bool:
    url = urlsplit(target)
    if url.scheme:
        return False
    file = (page.parent / unquote(url.path) if url.path else page).resolve()
    if not file.exists():
        return True
    return bool(url.fragment) and file.suffix == ".md" and unquote(url.fragment) not in anchors(file)


def dead_links(page: Path) -> list[str]:
    return [
        f"{page}:{number}: dead link to {target}"
        for number, line in prose(page)
        for target in TARGET.findall(CODE_SPAN.sub("", line))
        if is_dead(page, target)
    ]


if __name__ == "__main__":
    dead = [link for name in sys.argv[1:] for link in dead_links(Path(name))]
    sys.exit("\n".join(dead) or None)
