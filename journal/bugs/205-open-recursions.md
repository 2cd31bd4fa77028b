# Some open recursions run until the timeout

**Found by** a model's independent test of the fixes to SQL and searches. It is in fd08bf64 too. **Open:** no fix was tried.

**How it showed.** Four statements that PostgreSQL answers at once timed out (`repro/open_recursions_that_never_end.py`). They have a `LEFT JOIN`, `EXISTS`, `lag`, or the recursion twice.

**Likely cause.** Each reads its whole input before a `LIMIT` can stop it.
