# A prepared statement's literals moved with the session's zone

**How it showed.** After `SET TIME ZONE`, a prepared `at <= '2024-03-31 12:00'` meant another instant. PostgreSQL 15 reads a literal once, when it prepares. The manual listed that as a difference, but it is another answer without a word.

**The fix.** A statement keeps the zone of its literals beside the session's (`StatementZones`), as a view does. Casts, arithmetic and `date_trunc` still follow the session. Where the two differ, the key of the cached plan has both.

PostgreSQL reads the literals again if a change to the table makes it plan anew. We keep them then too, so that a new field moves no instant.

**The test.** `TimeZonesTest.aPreparedStatementKeepsTheInstantsOfItsLiterals` compares six statements with PostgreSQL through three changes of zone.
