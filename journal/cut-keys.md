# Cut keys, and what analysts' tools ask first

## Cut keys

Superset's six panels disagreed in 12 of 12 reloads, since each has its own connection. A key names a cut that several connections share.

- **Not by the clock.** Rounding the time to a window needs no message, but a load that meets a boundary tears, and nodes differ on where it is.
- **Not in the metadata.** That would put a Raft round and an fsync before a dashboard.
- **A keeper, chosen by a hash.** A statement takes its node's newest cut and proposes it. The keeper answers with the first proposal of the window, which the statement recalls as it would a cut's id. That costs one round trip, and two for the first.
- The keeper agrees with the next in line before it opens a window, so the loss of one node tears nothing.
- The window closes at a pause. The pause that it waits for shrinks from a second to nothing, so a busy key still advances. That moment can tear a load: nothing tells one load from the next. Each statement is exact all the same.
- A role stores only its key's hash, among its limits.

## `random()`

The engine may evaluate an expression twice: when it pushes a filter down, runs again, or hedges. A true generator would let `r = r` be false, or two replicas send different rows.
So it is a hash of the run's seed, the call and the row. A row is its shard and sequence number, or else its `row_number()`. Where neither tells rows apart it is refused.

## `jsonb`

It is kept as the text that PostgreSQL writes, so the functions of `json` serve it. But `1` equals `1.0` there, and the order is not the text's. So whatever would compare two is refused.

## The catalog

ADBC and Npgsql tell types apart by joining `pg_type` to `pg_proc`, so that lists the types' own functions with PostgreSQL's oids.
`_id` and `_position` are listed, with keys, only for indices that have nested tables. Elsewhere `SELECT *` and the catalog keep naming the same columns, which `postgres_fdw` and ORMs rely on.
