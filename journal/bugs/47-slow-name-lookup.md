# Bug 47: a dead node's slow name stalled the others

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/slow_name_lookup_stalls_all.py`. When a killed node's name took 10 s to fail to resolve, the other nodes stopped hearing each other for 12 s (promise 6).

**Cause.** Netty resolved the name as it connected, on the thread that carries a whole lane's traffic to every peer.

**Fix.** `HostNames` looks names up on threads of their own, at most one for each name. The connection waits for its address as for a silent peer, and is replaced after the same time.

**Test.** `NettyTransportTest.aNameThatIsSlowToFailHoldsUpOnlyItsOwnCalls`. It failed when the lookup was put back on the connection's thread.

**Cost.** A short-lived thread for each new connection to a name. An address in digits needs none.

**Attacked.** By reading only: the order of the lookup and the checks, a lookup that outlasts its connection, and other lookups on the lanes' threads. Nothing was found.
