# Salvage replayed the log by today's mapping

**Found by** a model's independent test of the operator's tools. It is in fd08bf64 too.

**How it showed.** After a flaw in `checkpoint`, 100 acknowledged writes were gone, though the segments and the log were sound (`repro/fixed/salvage_replays_by_a_later_mapping.py`).

**Cause.** The metadata's mapping stood in for the checkpoint's. It had since become stricter.

**Fix.** A group keeps the checkpoint's mapping in `mapping.spare` too. A spare of the whole checkpoint would cost two more syncs each time. This costs a read, and is written only when the mapping has changed.

**Test.** `SalvageTest.aLostCheckpointDoesNotPutOldWritesUnderANewMapping`.

**Left.** A checkpoint that was damaged before this version first opened it has no spare.
