# Saved views

**The problem.** Analysts could not share a definition such as "maverick spend", so each dashboard had its own copy.

## What is stored

Only the last was built, so the others have reasons and no numbers.

| option | |
| --- | --- |
| A bound tree, as PostgreSQL keeps | The algebra would become a stored format, and a backup would need a printer for it. |
| The text alone, as SQLite does | A dynamic mapping changes its meaning: `*` grows, a `UNION` breaks, and a new field captures a name that meant an outer query's column. |
| The text, and how many fields each index had | Fields are only appended, but an alias may move to an index that has them in another order. |
| **The text, its author's zone, and each table's columns by name and type** | Chosen. Inside a view the binder shows just those, so every name resolves as it first did. |

A column that has gone or changed its type is bound as an expression that fails. The planner drops those that nobody reads, so a view of `*` survives the loss of a field that its readers do not use, and no list of used columns is needed.

The planner never hears of views. Rights, aliases, cuts and the cache of plans go by the indices underneath, and a cached plan also compares the views that it holds.
`SavedViewTest` checks that a join through two views has the very plan of the join written out.

## Rights and deleted indices

PostgreSQL reads a view with its owner's rights. That would need owners, and a barrier against filters that leak rows by failing, which is the opposite of pushing keys through. So the reader's rights apply.
Then a view is no reason to refuse a deletion: anyone who may read an index could stop its expiry, or the deletion that comes before a restore.

## Transactions

Users and roles refuse to change inside a transaction. For views that would have turned away every driver that begins one by itself, and `DROP VIEW IF EXISTS v; CREATE VIEW v ...` in one message.
So a session lays its changes over its own view of the metadata, and its commit sends them as one entry. The log checks the rules again, which is what stops two transactions from closing a cycle between them.

**A cut does not hold definitions,** though it holds aliases. An alias decides which documents are meant. A view is a question, and the month's end must answer questions that are asked later.

**Nearly missed.** A view of `VALUES` reads no index, and such a query needed no lease. A node that was cut off would have answered from an old table of rates for ever.

`views.txt` runs its statements here and in PostgreSQL 15, by both protocols, and compares rows and SQLSTATEs. They agreed at the first run.
