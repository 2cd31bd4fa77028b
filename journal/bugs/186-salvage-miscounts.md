# Salvage dropped conditional writes to sound documents

**Found by** a model's independent test of the operator's tools, in the fix of bug 134.

**How it showed.** After a flaw in a segment of 20 documents, 100 acknowledged writes with `if_seq_no` to other documents were undone (`repro/fixed/salvage_drops_conditional_writes.py`).

**Cause.** `PartialReplay` took any write to a row that it found for certain to have had a number. But it may have let that row in itself. It also applied updates that the limit on an entry's rewritten bytes had refused. Its lower bound then passed the true numbers.

**Fix.** An id stays in doubt until an unconditional write replaces its row. The limit is counted through each entry. This costs a set of ids during a salvage.

**Test.** `SalvageTest.refusedWritesToLostDocuments…`. Only the script covers the limit.

**Left.** As for bug 134: the log has no outcomes, so those of writes to lost documents are guesses.
