# Text with a zero byte was sent as it is (N12)

**How it showed.** A keyword may hold U+0000. psql ends a value there, so `box\0red` and `box\0blue` were two groups called `box`.

**The fix.** `Bytes.text`, through which all text of the PostgreSQL protocol goes, refuses it with 22021. That covers binary results, arrays and CSV. `to_json` and HTTP give the value. The text format of `COPY` has an escape, `\000`, so exports and backups of such ids go on. The catalog's tables show U+FFFD, or one user's error could keep an admin from listing queries.

| option | why not |
| --- | --- |
| Refuse the write | OpenSearch takes it, sinks would drop the document, and stored ones would remain. |
| Escape or replace it in rows | Two values would still look alike, and a client that sends the value back would find nothing. |

**The test.** `JdbcTest.aZeroByteIsRefusedOrEscapedAndNeverSent`.
