# A lost request waited 15 s

Found by the outside check of f5f98ea.

**How it showed.** With the first request of each query dropped, some 27 were hedged. The next waited for its timeout, though two other replicas were idle (`repro/fixed/lost_request_waits_for_its_timeout.py`).

**Cause.** Hedges come out of `RetryBudget`, which only first attempts earn. Lost ones earn nothing, so it ran dry.

**Fix.** A request seems lost after half a second and four times its usual wait, if its node answers probes promptly and has no queue. It is then hedged free of the budget, but only to a prompt node with which
this one has no request open. That keeps scans that are merely long from all being run three times.

**Tests.** `ExchangeTest.aLostRequestIsSoonSent…`, and `scansThatAreOnlyLong…` for the bound.

**Cost.** Beyond the budget, each coordinator may have one needless hedge open with each node.

**Attacked,** with [the fix for overloaded replicas](50-overloaded-replicas.md). No row was doubled or missing.

## Where there is nobody to hedge to

**How it showed.** By reading (K64). A lost request still waited for its timeout if no other replica was ever idle, if there was none, or if it was background work. A task of a divided join has no timeout to speak of.

**Cause.** The sender cannot tell a lost request from a long one. Only the receiver can.

**Fix.** A connection is already checked twice a second. A call that is still open at its second check is named in a ping, once, and the receiver disowns it if it is not running there. Frames keep their order, so the request has
arrived by then or never will, and a reply leaves before its call stops counting as running. The call fails as any does that got no reply. The control lane keeps to its timeouts, which are short.

**Considered.** One free hedge to each busy replica would not help: where the budget stays spent, long scans are the reason, and they would take those hedges too.

**Test.** `LostRequestTest`, on the real transport. Without the fix its call never ends. TCP loses no single request, so this takes a proxy that does.

**Cost.** At most two small frames a second on a connection that has slow calls. An older build ignores the ids, and a request that is lost on the way to it waits as before.
