# Cursors, savepoints and cancelling

psqlODBC sets a savepoint around each statement, postgres_fdw reads only through `DECLARE`, and asyncpg's pool ends each loan with `CLOSE ALL`. None of them
worked. Only the designs below were built; the others were ruled out on paper.

## A cursor is a portal

Portals already streamed, were limited in number and memory, and ended when idle. A second kind of cursor in the session would have needed all that again, and
clients mix the two: asyncpg sends `MOVE` to a portal that it made with Bind. So the session starts the query, and hands the protocol a `CursorCommand`.

`WITH HOLD` just stays open, on its cut. PostgreSQL stores the remaining rows at the commit, which here would be a spill file for a reader who may never come.
For the same reason no cursor scrolls.

Any error used to close all portals and let go of a transaction's cut. With savepoints both must survive, so each portal remembers the subtransaction that it was
opened in, and the cut is kept while there is a savepoint to return to.

## A pid that any node can find

Behind a load balancer, the node that is asked to cancel is seldom the one that runs the query. A pid has 31 bits, and nodes have names and no small numbers, so it cannot say
where it is. It is random, and the asking node lists every node's queries and then cancels by the query's own id. If two nodes have the pid, that is an error and no guess.

Catalog rows are read while a statement is planned, on one of a few planner threads, which a silent node would have held for 2 s. So a statement that turns out to
read `pg_stat_activity` is planned twice, and the session's own thread waits in between.

The engine hedges, retries and caches, so it must not evaluate a function that acts. The plan computes only the argument of `pg_cancel_backend` or `set_config`, and
the session acts as the row leaves. Such a query is never noted for warming up, where it would run again with the node's rights.
