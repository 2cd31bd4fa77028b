# A search of a pattern gets 503 while one of its indices is deleted

**Found by** a model's independent test of the fixes to SQL and searches. It is in fd08bf64 too. **Open:** no fix was tried.

**How it showed.** 2 of 82 searches failed beside six deletions (`repro/pattern_fails_while_an_index_is_deleted.py`).

**Likely cause.** `Reading` begins again only if a statement has begun well.
