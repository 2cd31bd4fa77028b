# A cut key in a comment was ignored, and a role's key took a connection back (721)

**Found by** a model's independent test of the clients (`cut_key_in_a_comment_is_ignored.py`, `role_key_takes_a_connection_backwards.py`).

**How it showed.** A key in a comment did nothing before `EXECUTE` or `BEGIN`, or after `--`. Under a role's key, one connection counted 21 rows with `latest`, and then 20.

**The cause.** The session kept the key of the last text that it had read, and the transaction that of the last query that had started. A key's cut was never held against the connection's last.

**The fix.**

- A statement carries its own key, in its `StatementText`, and hands it to the transaction with each request for a cut. Both fields are gone. A cursor that started over had gone by a later statement's key, and no longer can.
- The key of an `EXECUTE` wins over that of its `PREPARE`. One on `BEGIN` holds for the transaction. A statement without one takes the first in its text, as before.
- A line comment that begins with a key is read too. One that begins so without a quoted key gets 42601. The first attempt read more, which was [883](883-keys-in-comments-reach-other-statements.md).
- A role's key yields unless its cut meets all that a cut of the statement's own would have to: no older than the connection's last, within `max_staleness`, and with its indices and names. A key that the client gave may still go back, as promised.

**Tests.** `PanelsTest.eachStatementGoesByTheKeyInItsOwnComment` and `OperatingTest.aRolesCutKeyNeverTakesAConnectionBack…`.

**Cost.** Once a connection has gone ahead of its role's key, its panels read newer cuts than the others until that window closes.
