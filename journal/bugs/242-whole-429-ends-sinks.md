# 242: a bulk that got 429 as a whole ended Flink's job

Found by a model's independent test of the clients and connectors.

**How it showed.** A backfill with a parallelism of 32 failed within seconds, in spite of its backoff. `whole_bulk_429_ends_the_sinks.py` stages it.

**Cause.** A bulk that was nearly all for a flooded index got one 429, to spare the flood its long replies. That sink sends only refused items again.

**Fix.** The reply is 200, and each item has its own 429. `BulkSkimmer` reads the actions and ids in a second pass, so the bulk is still not parsed. Only the first item has the full reason.

**Not chosen.** To answer by item only up to some rate would end the sinks of a larger job. To go by the client's name would miss those behind a proxy.

**Tests.** `BulkEndpointTest.eachRefusedItemHas…`, and the script, which said `BUG` before. Four cases of that class asked for the whole 429, and now ask for each item's.

**Cost.** A refusal is about 125 bytes an item, which the node writes and the client reads. [Floods were measured with it](43-floods-of-writes.md#runs-with-these-fixes).
A program that looked only at a bulk's status must look at `errors` too, as it always had to.

**Left.** A bulk whose body is not read still gets 429 as a whole: if `http_requests` is full, or after a second in the lobby with 256 connections behind it.
