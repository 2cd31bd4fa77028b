# A deleted user's connection kept its rights on a cut-off node

Found by a model's independent record against the promises.

**How it showed.** For up to 60 s after a user's deletion was acknowledged, her `COMMIT` dropped a view and her `FETCH ALL` gave 49,999 rows. A demoted admin read others' queries (`cut_off_node_goes_by_old_users.py`, and with `commit`).

**The cause.** A change to a user is acknowledged after 10.5 s, because a node without a lease on queries must ask a quorum before it goes by a user. Only a login did so. An open connection needed only the write lease of 60 s.

**The fix.** Each statement, fetch and commit of views first does what a login does, within its timeout. So does each batch of rows on a node without the lease.
A first fix asked only if the node's own clock said that the lease had lapsed. A model's independent test broke it with a pause that stopped that clock, and found that its wait outlasted `statement_timeout` (`open_connection_trusts_a_stopped_clock.py`, and with `timeout`). The second waited under the statement's own timer, which had been set by the old limits. The script's `commit` showed that.

Two things act long after their statement began: each batch of a `_delete_by_query`, and `pg_cancel_backend`. Both now ask again first.

**The test.** `StaleRightsTest`. Only the first script, with `sweep`, covers the deletion.

**The cost.** On a secured cluster, each preparation, run and fetch by any but the first user waits for one reply of a peer. On a node that reaches no group's majority, running queries and cursors of all but the first user fail after 10 s, and not 60.
