# After a new field, a JDBC connection failed `SELECT *` for good

**How it showed.** An independent check of the clients found it (`repro/fixed/jdbc_statement_fails_for_good_after_new_field.py`). Once pgjdbc had run a statement five times, a new field made it fail with 0A000
for as long as the connection lived. Against PostgreSQL the same program sees no error.

**The cause.** PostgreSQL sends that error too, but names the routine that raised it, `RevalidateCachedQuery`. Only by that does the driver know to prepare the statement again.

**The fix.** The error has a type of its own, `ResultTypeChanged`, which is sent with that field.

**The test.** `JdbcTest.aNamedStatementOutlivesANewField` fails without the fix. It costs nothing.
