"""A burst of changes to 6% of a join's small side, as fast as they are taken, gets none of the usual joins refused.

The mix begins as the burst ends, at 150 joins a second. It takes about 8 minutes on 8 cores: see scale_model.py.
"""

import re

from lib.scale_model import Model
from lib.verdict import end

with Model() as c:
    c.warm()
    printed = c.finish(
        c.run(
            *("--skip-load", "--supplier-changes", 360_000, "--join-rate", 150, "--write-rate", 2000),
            *("--connections", 300, "--warmup", 0, "--duration", 40, "--progress"),
        ),
        180,
    )
    failed = [int(count) for count in re.findall(r"^until +\d+ s: joins [^;]* (\d+) failed;", printed, re.MULTILINE)]
    if len(failed) < 4:
        end(f"could not stage: {printed[-300:]}", 2)
    if any(failed):
        end(f"BUG: so many joins failed in each 10 s after the burst: {failed}", 1)
    end("ok", 0)
