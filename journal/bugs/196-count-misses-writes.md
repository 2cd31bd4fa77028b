# `_count` without a query missed acknowledged writes

**Found by** a model's independent check of a record of requests.

**How it showed.** With `ignore_unavailable` or a `-name`, it gave 6 or 8 after 10 writes.

**Cause.** The count of the present knew neither form, so they ran as a search, at the usual cut.

**Fix.** It reads both, and `_refresh` takes a `-name` with it. With `explain_cut` it still needs a cut, and takes the latest.

**Test.** `SearchTest.aCountWithoutAQueryIsOfThePresent`, `repro/fixed/count_without_a_query_misses_writes.py`.
