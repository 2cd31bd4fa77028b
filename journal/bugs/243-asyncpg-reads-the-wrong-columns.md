# asyncpg read values under the wrong columns when an alias moved

Found by a model's independent test of the drivers. With `statement_cache_size=0`, 16 of about 4,000 answers were wrong in 59 moves of an alias.

**How it showed.** `quantity` had the value of `cents`, with no error (`repro/asyncpg_reads_the_wrong_columns.py`).

**The cause.** That driver parses and describes its unnamed statement, parses it again without a Sync, and decodes by the first description. PostgreSQL's locks keep the columns. Here the second Parse planned anew, for a client that was taken to know none.

**The fix.** A connection remembers what it said of its last 128 unnamed statements. A run of such a text that asks for no description fails with 0A000 if the columns or parameters differ.

**What failed.** The first fix held only a Parse that came right after the description. A model's independent test showed that `prepare()` parses again for every later fetch, and that a look-up of types can come in between
(`repro/asyncpg_reads_the_wrong_columns_in_a_transaction.py`).

**The test.** `PgProtocolTest.aStatementThatIsParsedAgain…`.

**The cost.** Such a query gets that error where PostgreSQL would have made the change wait.

**What is left.** A model's review read this. If the client describes the same text anew after the change, or 128 other texts, an older `prepare()` of it is no longer noticed. Outside a transaction PostgreSQL cannot notice it either.
