# Without the voters, an alias held up its bulk for 24 s (1202)

Found by a model's independent test of [706](706-suspended-nodes-use-lapsed-leases.md)'s fix, which brought it in (`alias_holds_up_a_bulk.py`).

**The cause.** An alias could now be refused while the node still had its lease. That was taken for an index that is being created, which is waited for.

**The fix.** An index that was open already is not waited for. The bulk still waits 4 s for the voters.

**The test.** `IngestTest.anAliasThatCannotBeVouchedFor…`, and the script.
