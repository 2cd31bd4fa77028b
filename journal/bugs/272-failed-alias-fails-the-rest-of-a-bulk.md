# One write that failed under an alias got the rest of a large bulk refused

Found by a model's independent test of the fix of [260](260-write-passes-one-that-failed-under-an-alias.md), which caused it. No release has it.

**How it showed.** Without the metadata, a bulk wrote one document through an alias and then under its index's name. Of 30,000 other writes, 25,379 got 503 (`repro/fixed/one_failed_alias_fails_the_rest_of_a_bulk.py`).

**The cause.** The second write's refusal stopped its whole shard for the later slices.

**The fix.** Only a write that was sent can stop a shard.

**The test.** `LargeBulkTest.noWritePassesOneToItsDocumentThatFailedUnderAnotherName`, which was not run without the fix.

**What is left.** With two failed aliases in one bulk, an id that failed in one index is refused in the other too.
