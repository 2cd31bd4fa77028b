# A transaction that began near a reshape's switch got 40001 (1002)

Found by a model's independent test, with `transaction_fails_at_a_switch.py`.

**How it showed.** 12 of 962 `REPEATABLE READ` transactions failed beside 16 switches. Each had read another index first.

**The cause.** Its cut was taken while the switch was made, so neither the old index nor the new one was known to have had the name.

**The fix.** A transaction passes over such a cut, whichever index it reads first, and waits for the next.

**The test.** `AliasTest.aTransactionPassesOverACut…`, and the script.

**The cost.** Such a transaction starts one cut later.
