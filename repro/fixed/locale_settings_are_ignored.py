"""lc_numeric, lc_monetary and lc_time are taken, shown by SHOW, and ignored.

Promised (Q15): a setting that would change answers is honoured or refused. In PostgreSQL these three change what to_char makes of G, D, L
and TM. So a German report prints 1,234.50 where 1.234,50 was asked for.

PostgreSQL 15's answer passes, and so does a refusal of the SET or of the call. `control` sets each to C.
"""

import sys

from lib import Cluster, Pg, say
from lib.verdict import end

CONTROL = "control" in sys.argv
CASES = [
    ("lc_numeric", "SELECT to_char(1234.5, 'FM9G999D00')", "1.234,50", "1,234.50"),
    ("lc_monetary", "SELECT to_char(12, 'FM99L')", "12\u20ac", "12 "),
    ("lc_time", "SELECT to_char(date '2024-10-01', 'TMMonth')", "Oktober", "October"),
]
wrong = []

with Cluster(1) as c:
    for setting, query, german, plain in CASES:
        answer = Pg(c, 0).query(f"SET {setting} = '{'C' if CONTROL else 'de_DE.UTF-8'}'; {query}")
        expected = [[plain if CONTROL else german]]
        say(setting, query, "gave", ascii(answer), "and PostgreSQL", ascii(expected))
        if answer != expected and (CONTROL or not isinstance(answer, str)):
            wrong.append(setting)

if wrong:
    end(f"BUG: taken and ignored: {', '.join(wrong)}", 1)
end("ok", 0)
