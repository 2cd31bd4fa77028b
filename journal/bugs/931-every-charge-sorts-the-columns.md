# On a full heap, every charge of a query sorted all cached columns (931)

**Found** in a profile of `repro/lib/scale_model.py`, with the wide mix beside the usual one.

**How it showed.** 30% of a node's CPU was `ColumnCache.revoke`, under the charges that queries make for each batch.

**The cause.** A large join index holds the cache above what queries would like it to leave. A charge that finds no room asks the cache for some, and one that is refused asks again. Each time the cache sorted all its columns and tried each, although the pass before had freed all that could be freed. Trimming already remembered such a pass for the rest of its second.

**The fix.** Revoking does too, unless the cache has grown meanwhile.

**Tests.** `ColumnShortageTest.chargesThatItCanFreeNothingFor…`, which failed before.
