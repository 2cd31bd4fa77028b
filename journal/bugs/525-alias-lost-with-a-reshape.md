# The alias of a reshaped index vanished from a transaction (525)

**How it showed.** `reshape_check.py` got 42P01 in place of 40001, 4 times in 1,200 reads.

**The cause.** A transaction keeps the aliases of its cut, and gave them back only to an index with the same uuid. Once a reshape had switched and its former index was deleted, no index had that uuid.

**The fix.** They go to the index of the same line. That took its name after the cut, so the read gets 40001, as one by the index's own name did.

**The test.** `AliasTest.repeatableReadOutlastsASwitch…` failed for the alias.
