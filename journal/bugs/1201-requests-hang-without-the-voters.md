# Without the voters, some requests never got their reply (1201)

Found by a model's independent test of [706](706-suspended-nodes-use-lapsed-leases.md)'s fix, which brought it in (`requests_hang_without_the_voters.py`).

**How it showed.** With two voters of three paused, about 1% of writes and `GET`s got 503 after 20 s.

**The cause.** `SecondClock` tested its waiters twice, once to serve and once to remove them. One whose grace ended in between was only removed. In simulation no time passed between the two.

**The fix.** It tests each once.

**The test.** `SecondClockTest.noWaiterIsLost…`, in which each look at the state takes time.
