# SET over HTTP succeeded and did nothing (N8)

**How it showed.** `POST /_sql` answered 200 to `SET cutline.cut = 'month_end'`, `SET TIME ZONE` and `BEGIN`. The next query read live data in UTC. So did the console, which sends each statement by itself.

**The cause.** Each request has a session of its own. Cursors and `COPY` were refused there because they have no form in JSON, and nothing asked whether a statement's effect could last.

**The fix.** `SessionState` says what a statement changes in its session, by a switch without a default, so a new command must be placed. A session that serves one request refuses those as it prepares them.
That includes `set_config`, and `COMMIT` and `ROLLBACK`: a `ROLLBACK` that succeeds after a `DROP VIEW` says that the view is back.
The error names the field to send, and its `use` has that field with the parsed value, so a client needs no parser of SQL. `settings` is new, for those that have no field of their own.

We did not keep a session for each HTTP connection. Pools and proxies share connections among callers, so one caller's zone would move another's days.

**Tests.** `HttpSqlTest.aStatementWhoseEffectWouldEndWithTheRequestIsRefused`. Without the fix, all but the unknown zone got 200.
