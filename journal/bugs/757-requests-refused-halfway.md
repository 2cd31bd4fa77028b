# A request of several queries was refused after some had run (757)

**Who found it.** A model's independent test of floods, at 5ab525a0.

**How it showed.** At three times the capacity, dashboards of twelve joins were served at 30 to 50% of it.

**The cause.** Each query passed the door by itself. One refusal failed the request, and threw away what the others had done. The same held for `_msearch`, the rounds of a search, the statements of one text or pipeline, and the arguments of `EXECUTE`.

**The fix.** A request passes once, by its heaviest query, and before it takes its cut. Its queries then take that place in turn, and run side by side only in places that nobody waits for. See [the design](../one-door.md).

**Tests.** `EntranceTest`. `flood_of_whole_dashboards_wastes_its_work.py` says `ok`: 10.6 requests a second of 10.5, beside a compiler. Its p99 was 5.1 s, which is the wait at the door and twelve joins in a row.

**The cost.** At a full door a dashboard takes the sum of its queries' times. A refused `_msearch` now usually gets one 429, and not one for each search.

**Left.** Each page of a scroll is a request of its own, so an overload can still refuse a late page.
