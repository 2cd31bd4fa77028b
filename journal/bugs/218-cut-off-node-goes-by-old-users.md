# A deleted user's connection kept its rights on a cut-off node

Found by a model's independent record against the promises.

**How it showed.** For up to 60 s after a user's deletion was acknowledged, her `COMMIT` dropped a view and her `FETCH ALL` gave 49,999 rows. A demoted admin read others' queries (`cut_off_node_goes_by_old_users.py`, and with `commit`).

**The cause.** A change to a user is acknowledged after 10.5 s, because a node without a lease on queries must ask a quorum before it goes by a user. Only a login did so. An open connection needed only the write lease of 60 s.

**The fix.** On a node without that lease, each statement, each batch of rows and each commit of views first asks, as a login does.

**The test.** `StaleRightsTest`.

**The cost.** None while the lease holds. On a node that reaches no group's majority, running queries and cursors of all but the first user fail after 10 s, and not 60.
