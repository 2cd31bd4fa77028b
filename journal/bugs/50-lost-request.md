# A lost request waited 15 s

Found by the outside check of f5f98ea.

**How it showed.** With the first request of each query dropped, some 27 were hedged. The next waited for its timeout, though two other replicas were idle (`repro/lost_request_waits_for_its_timeout.py`).

**Cause.** Hedges come out of `RetryBudget`, which only first attempts earn. Lost ones earn nothing, so it ran dry.

**Fix.** A request seems lost after half a second and four times its usual wait, if its node answers probes promptly and has no queue. It is then hedged free of the budget, but only to a prompt node with which
this one has no request open. That keeps scans that are merely long from all being run three times.

**Tests.** `ExchangeTest.aLostRequestIsSoonSent…`, and `scansThatAreOnlyLong…` for the bound.

**Cost.** Beyond the budget, each coordinator may have one needless hedge open with each node.

**What is left.** A lost request still waits for its timeout if the budget is spent and no other replica is ever idle, if there is no other replica, or if it is background work.

**Attacked,** with [the fix for overloaded replicas](50-overloaded-replicas.md). No row was doubled or missing.
