# A search of a pattern gets 503 while one of its indices is deleted

**Found by** a model's independent test of the fixes to SQL and searches. It is in fd08bf64 too.

**How it showed.** 2 of 82 searches failed beside six deletions (`repro/fixed/pattern_fails_while_an_index_is_deleted.py`).

**Cause.** `Reading` began again only if a statement had begun well.

**Fix.** It also begins again if a statement fails and one of its indices has gone, unless it has begun to delete documents.

**Test.** `SearchTest.aSearchOfAPatternOutlastsTheDeletionOfItsIndices`.
