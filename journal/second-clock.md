# A second clock

**How it showed.** A hypervisor may stop all of a paused guest's clocks ([bug 15b](bugs/15b-suspended-machine.md)). We staged that for one node of three, with requests waiting in its sockets (`repro/fixed/stopped_clocks_hide_writes.py`).
On waking, 8 of 8 queries lacked a write that was older than their `age_ms`. After an `accept-data-loss` had waited out its lease, its only replica acknowledged 8 of 8 writes, which were lost. Now none does either.

**Options.** Asking a quorum, or the assembler, before each query would stop queries in every failover. The wall clock alone may stop too. But any one peer will do, if it was heard before the stop and is asked after the query began.

**The design.** Every reply carries its sender's clock. `PeerClocks` keeps the most that each peer's can have been ahead, and a reply that is further ahead shows lost time. A forward step of the wall clock counts likewise.
- Lost time is added to the ages of cuts, and taken off leases, from before it was found. Moving the node's own clock forward would have been simpler. But the metadata's leader waits out leases by that clock, and one peer's jump would have ended its wait early.
- A query does not wait to start. Its first rows wait for a reply to a call that was sent after it began. If that shows lost time, the query begins again, with its checks of staleness and of the lease.
- A query sends a probe as it starts only if the last one got no reply to a task. Queries that begin while a probe is out share the next.
- A group of several voters has such replies before it answers. An only voter probes, but goes on after a second without a reply, since it must serve while its lease lasts.
- Logins, aliases and lists of indices go by the lease too. At first they waited for no reply, and a woken node wrote through an alias to the index that it had named. They now wait as an only voter does.
- A peer that has just restarted knows nothing of the time before. If only such peers answer, cuts and leases from before them count as an hour old.

**Cost.** Three nodes and pgbench shared four cores of a busy machine, for look-ups of one row among 20,000, with the cache off. Each range is over runs of 5 s on fresh clusters, and times are in µs.

| the node has the shard | runs | one client: p50 | p99 | 16 clients: queries a second | p99 |
| --- | --- | --- | --- | --- | --- |
| no second clock | 4 | 315 to 379 | 1,096 to 1,599 | 15,000 to 18,600 | 3,061 to 3,814 |
| two peers probed at once | 3 | 364 to 490 | 1,135 to 2,057 | 10,700 to 14,100 | 3,781 to 4,898 |
| **one peer, and others if it is 2 to 7 ms late** | 2 | 370 to 400 | 1,173 to 1,572 | 14,300 to 16,800 | 3,421 to 3,713 |

Two at once was built first, so that a dead peer would cost nothing. One is cheaper, and a dead peer then costs the queries of one probe some 5 ms. Look-ups with remote tasks showed no cost, within a spread of 3,500 to 8,800 a second, and in
`SecondClockTest` they send no probes. A node whose every peer is distant pays that round trip on each local query, and on each login, and each request through an alias or to an only replica. That was not measured.

**Two holes,** which `repro/fixed/stopped_clocks_in_every_feature.py` found at 10d010e9. Nine of its 24 answers were as of before a pause of 30 s.
- "Begins again" kept the cut of a `REPEATABLE READ` transaction, even where that very statement had just taken it. So the transaction read a cut far past `max_staleness`, through old aliases and views. A unit test asserted just that.
  The statement that takes such a cut now waits for the reply before it starts, which costs each such transaction one round trip. That was not timed.
- A search whose pattern matched no index ran no statement, so nothing checked it. It found no hits and deleted nothing, even with `freshness=latest`. A lease does not promise news of an index, so a peer's clock would not have been enough. It asks the metadata's leader, as an unknown name does.

**What is left.** A stop under 10 ms, or under a round trip, is found only when such stops have added up.
If every clock in a node's reach stops, or its own do and it reaches nobody, an only replica can still use a lapsed lease.
