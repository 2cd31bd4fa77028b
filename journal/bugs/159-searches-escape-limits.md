# Searches escaped their timeouts and their role's limits

Found by a model's independent test of limits and rights, at fd08bf64.

**How it showed.** `repro/fixed/unread_searches_refuse_other_queries.py`: a user who may have one query, of 64 MB and 10 s, held 335 MB in unread answers, and others got 429.
`repro/fixed/searches_outlast_their_timeouts.py`: 100 aggregations, or a pattern of 4 million stars, ran far past their `timeout`.

**Cause.** Limits belonged to statements. Each of a search's statements had the whole timeout, and the work before them and the answer after them had no limit.

**Fix.** An HTTP request's session is `OneRequest`.

- All its statements count their time from the request's start. Matching names and making the SQL stop at that time too, or when the client goes.
- A search's answer counts among its user's `concurrent_queries`.
- A client that is still being sent its answer 2 s after the timeout, or after its login ended, is dropped. The 2 s let an `_msearch` say which of its searches timed out.
- While a client reads nothing, its request is among the idle cursors, whose memory running queries may take.

**Nearby.** One user's connections could fill the memory for queries with prepared statements, whatever its role said. `KeptByUsers` now adds them up.
A body of `[{},{},…]` was charged 16 bytes a byte, or 8 in a search, and takes more. `TreeSize` counts what it has.

**Tests.** `OneRequestTest`, `HttpProtocolTest.aClientThatDoesNotReadIsDroppedOnceItsSessionSaysSo`, `SourceFilterTest.matchingALongPatternCanBeStopped`, and `TreeSizeTest`, which compares what parsing allocates with its charge.

**Cost.** The `queries` of one `/_sql` share one timeout, where each had its own.

**Left.** `_cat/queries` lists a search's statements, and not the work around them. Users with no limit on `query_memory` can still fill the memory with prepared statements, and so can four limited users together.
