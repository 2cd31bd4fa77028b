# asyncpg read values under the wrong columns when an alias moved

Found by a model's independent test of the drivers. With `statement_cache_size=0`, 16 of about 4,000 answers were wrong in 59 moves of an alias.

**How it showed.** `quantity` had the value of `cents`, with no error (`repro/fixed/asyncpg_reads_the_wrong_columns.py`).

**The cause.** That driver parses and describes its unnamed statement, parses it again without a Sync, and decodes by the first description. PostgreSQL's locks keep the columns. Here the second Parse planned anew, for a client that was taken to know none.

**The fix.** A connection remembers what it said of its last 128 unnamed statements. A run of such a text that asks for no description fails with 0A000 if the columns or parameters differ.

**What failed.** The first fix held only a Parse that came right after the description. A model's independent test showed that `prepare()` parses again for every later fetch, and that a look-up of types can come in between
(`repro/fixed/asyncpg_reads_the_wrong_columns_in_a_transaction.py`).

**The test.** `PgProtocolTest.aStatementThatIsParsedAgain…`.

**The cost.** Such a query gets that error where PostgreSQL would have made the change wait.

## Two descriptions in one transaction

A model's review read that an older `prepare()` went unnoticed once the client had described the same text anew, or 128 others. asyncpg 0.31 then showed both.

**The fix.** A transaction forgets no description. If two of one text differ, it gets 0A000 for any run of that text that asks for none. Those with different numbers of columns do not count, since asyncpg notices that itself, and so a new field fails no fresh query.

**The tests.** `PgProtocolTest.aTransactionThatWasToldTwo…` and `aTransactionForgetsNoDescription`.

**The cost.** After such a change a fresh query of that text fails too, until the transaction ends. Each text beyond 128 is charged 192 bytes until then.

**What is no bug.** A `prepare()` from an earlier transaction can still be misread so (`PgProtocolTest.aNewDescriptionReplaces…`). PostgreSQL 15 gave the same swapped values. A new `prepare()` and a run of the old one are the very messages of one fresh query, so no server can tell them apart.

**Not a bug.** After a new field, a `SELECT *` that psycopg 3.3 has prepared gets 0A000: each time in autocommit, and otherwise once. It does just the same on PostgreSQL 15.
