# The console charted a total in the wrong month, and named a cut without a table (724)

Found by a model's independent use of the console in Chromium.

**How it showed.** After `SET TIME ZONE 'Asia/Tokyo'`, the table had 2026-01-01, and the chart's point 2025-12-31, 3 pm. And after a count of `orders` was pinned and a join run at that cut, "Name it" offered only `orders`.

**The causes.** Charts were drawn in UTC. The pin kept the indices of its first answer.

**The fix.** A chart takes its offsets from the answer's own times, since the browser may not know the session's zone. The pin gathers the indices of every answer at its cut.

**Tests.** `chartsInTheZoneOfTheTable` and `offersANameForEveryIndex…`, which `ConsoleTest` runs in Chromium.
