# Planning could not be stopped, and two statements blocked it for a node

Found by the outside check of f5f98ea.

**How it showed.** After two statements that were slow to plan, a node planned nothing more. A few with costly constants took the threads that connections run on, and ignored their timeouts.

**Cause.** The parser, the binder, the rewrites and folding never looked at the statement's token. Two rewrites took exponential time.

**Fix.**
- All of them spend [`Effort`](25-expressions-cannot-be-stopped.md), mostly in the few functions through which every walk over a tree goes. The token's checkpoint is bound on the planners' threads, and
  on the session's own, where `EXPLAIN` and the cache bind constants. There it also yields the carrier.
- `Planners` gives each statement a turn of 200 ms. One that needs more starts over on a second set of threads, so that it holds up only its like, whatever its timeout.
- `Grouping` rewrites each subquery once. `Decorrelator` stops lifting after 10,000 operators and leaves the rest to `Domain`, which keeps shared subtrees shared.

**Tests.** `SlowPlanningTest`, and two more cases of `HostileInputTest.largeButFair`. Both scripts of this bug say `ok`.

**Cost.** A statement that takes over 200 ms to plan loses that much, and twice as many statements can be in planning at once.

**Left.** Such a statement still waits behind other slow ones, until they end or it times out. Splitting a text into tokens is not stopped; it is linear, and at most a million tokens.

**Attacked.** Someone who had not written the fix read where the planner catches errors, for a stopped plan that might be cached, and found none. No new statement was run against it.
