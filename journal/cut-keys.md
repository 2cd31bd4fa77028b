# Cut keys, and what analysts' tools ask first

## Cut keys

Superset's six panels disagreed in 12 of 12 reloads, since each has its own connection. A key names a cut that several connections share.

- **Not by the clock.** Rounding the time to a window needs no message, but a load that meets a boundary tears, and nodes differ on where it is.
- **Not in the metadata.** That would put a Raft round and an fsync before a dashboard.
- **Not one keeper with a deputy,** as e3577a30 had it. A keeper that could not reach its deputy went on alone, so [one fault gave two cuts](bugs/520-one-key-two-cuts.md).
- **A majority of votes.** A statement takes its node's newest cut and proposes it to the metadata's voters. Each keeps the first proposal of the window, in memory. The statement recalls the cut that most of them have, as it would a cut's id. That costs one round trip, and three for the first.
- There are no ballots, since a vote never changes. Split votes cost a wait until the window ends. They take a race together with a fault, since racing statements go through one keeper first.
- The keepers are the voters, and not three nodes by a hash, since such a three changes whenever a node is listed as down. So each keyed statement costs each voter a small call. That was not timed on a large cluster.
- The window closes at a pause. The pause that it waits for shrinks from a second to nothing, so a busy key still advances. That moment can tear a load: nothing tells one load from the next. Each statement is exact all the same.
- A role stores only its key's hash, among its limits.

### Keepers that change

A new keeper used to wait out a window, which [stopped keyed queries](bugs/760-new-voter-stops-keyed-queries.md), and it [forgot the keys' last cuts](bugs/660-a-key-goes-back.md). Only the last option was built.

| option | why not |
| --- | --- |
| Windows as entries of the metadata's log | An fsync for each load, no key during an election, and a second protocol for as long as level 9 is served |
| Votes on each keeper's disk | It mends a restart, and not a change of voters |
| A change of view, with ballots | One slow or half-deaf keeper could stop all voting, again and again |
| **Each keeper takes over the votes of most of those before it** | |

- A node hands over only once it has seen the caller's set of keepers, so it casts no more votes in an earlier one. `KeeperLineage` says whose votes are enough, even if some nodes have skipped a set.
- Where the votes that it gets differ, either may have had a majority. The newer cut is then in doubt until the older one's window ends.
- A vote of a process that has since restarted could still be counted, together with one that was cast after the handover. So each answer names the processes that its keeper knows, and a statement counts only answers that agree.
- A keeper that gets too few handovers waits as before. It then takes no cut that is older than itself. So does every keeper below wire level 10.
- Keepers greet each other four times a second, and time windows by [the slowest clock](bugs/723-clock-jump-gives-a-key-two-cuts.md) among them.

## `random()`

The engine may evaluate an expression twice: when it pushes a filter down, runs again, or hedges. A true generator would let `r = r` be false, or two replicas send different rows.
So it is a hash of the run's seed, the call and the row. A row is its shard and sequence number, or else its `row_number()`. Where neither tells rows apart it is refused.

## `jsonb`

It is kept as the text that PostgreSQL writes, so the functions of `json` serve it. But `1` equals `1.0` there, and the order is not the text's. So whatever would compare two is refused.

## The catalog

ADBC and Npgsql tell types apart by joining `pg_type` to `pg_proc`, so that lists the types' own functions with PostgreSQL's oids.
`_id` and `_position` are listed, with keys, only for indices that have nested tables. Elsewhere `SELECT *` and the catalog keep naming the same columns, which `postgres_fdw` and ORMs rely on.
