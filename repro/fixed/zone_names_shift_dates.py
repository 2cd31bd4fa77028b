"""W23: a date whose format has a zone's name is acknowledged, and stored as another instant than the one sent.

EST, MST and CET in July, and AEST in January, get the summer time of some city that uses the name. BST and IST are read as UTC.
A time that a zone has twice, or never, is guessed, and so is 12:00 under `hh` with no AM or PM. W23 has those refused.
With the argument `control` the dates have numeric offsets.
"""

import sys

from lib import Cluster, say
from lib.verdict import end, must

FORMAT = "yyyy-MM-dd HH:mm:ss z||strict_date_optional_time||yyyy/MM/dd hh:mm:ss"
CASES = [  # as sent, with an offset, and the instants that it can mean
    ("2024-07-15 12:00:00 MST", "2024-07-15T12:00:00-07:00", ["2024-07-15T19:00:00Z"]),
    ("2024-07-15 12:00:00 EST", "2024-07-15T12:00:00-05:00", ["2024-07-15T17:00:00Z"]),
    ("2024-07-15 12:00:00 CET", "2024-07-15T12:00:00+01:00", ["2024-07-15T11:00:00Z"]),
    ("2024-01-15 12:00:00 AEST", "2024-01-15T12:00:00+10:00", ["2024-01-15T02:00:00Z"]),
    ("2024-07-15 12:00:00 BST", "2024-07-15T12:00:00+01:00", ["2024-07-15T11:00:00Z"]),
    ("2024-07-15 12:00:00 IST", "2024-07-15T12:00:00+05:30", ["2024-07-15T06:30:00Z"]),
]
AMBIGUOUS = ["2024-11-03T01:30:00[America/New_York]", "2024-03-10T02:30:00[America/New_York]", "2024/01/06 12:00:00"]

control = "control" in sys.argv
meant = {offset if control else named: instants for named, offset, instants in CASES}
meant |= {text: [] for text in AMBIGUOUS if not control}
with Cluster(1, "512m", "-Dcutline.cores=2") as c:
    must("create:", c.call(0, "PUT", "/t", {"mappings": {"properties": {"at": {"type": "date", "format": FORMAT}}}}))
    must("write:", c.bulk(0, "t", [(text, {"at": text}) for text in meant]))
    stored = c.sql(0, "SELECT _id, at FROM t ORDER BY _seq_no", freshness="latest")
    must("read:", stored)
wrong = [(text, at) for text, at in stored[1]["rows"] if at not in meant[text]]
for text, at in wrong:
    say(f"{text} is stored as {at}, and", f"means {meant[text][0]}" if meant[text] else "means no one instant")
end(f"BUG: {len(wrong)} dates were acknowledged as other instants" if wrong else "ok", int(bool(wrong)))
