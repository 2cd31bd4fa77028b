# Under a role's cut key, a transaction got 40001 for a moved alias or a new index (882)

Found by a model's independent test, with `role_key_fails_a_transaction.py`. It is the rest of 801.

**How it showed.** A member of a role with `cut_key` queried once. An alias was moved and an index was made. `REPEATABLE READ` transactions that read an older index first then failed on the new names, for 7 s and more, since each retry kept the window open.

**The cause.** A role's key yielded only to what the transaction's first statement needed.

**The fix.** For a transaction that will hold its cut, the key yields if its cut lacks any index or alias that the transaction's own cut would have.

**The test.** `OperatingTest.aRolesCutKeyNeverTakesAConnectionBack…`, and the script.

**The cost.** After such a change, those transactions read cuts of their own until the window closes.
