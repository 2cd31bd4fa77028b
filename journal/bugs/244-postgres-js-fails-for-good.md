# After a new field, postgres.js failed `SELECT *` for good

Found by a model's independent test of the drivers. It is the rest of [pgjdbc's bug](jdbc-statement-fails-for-good.md).

**How it showed.** Every later run on that connection got 0A000 (`repro/fixed/postgres_js_fails_for_good_after_new_field.py`).

**The cause.** The driver prepares a statement again only if that error answers its Bind. Here only a run, which takes the cut, shows that the columns have changed.

**The fix.** BindComplete waits for the next message. If that starts the query and the columns have changed, the error takes its place. It costs no round trip.

**The test.** `PgProtocolTest.onlyAChangeOfColumnsFailsABind`.
