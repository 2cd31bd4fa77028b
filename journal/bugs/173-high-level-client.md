# OpenSearch's high-level client was refused

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**How it showed.** Every `create`, `_mget` and `_delete_by_query` got 400.

**Cause.** The client adds its defaults to each request, and its user cannot leave them out.

**Fix.** Just those values are accepted: the version -4 of a `create`, the options of `Harmless.OF_A_GET`, and a deletion's `"_source": false` with a `size` that repeats its `scroll_size`.

**A failed attempt.** Any `size` beside `"_source": false` was taken for that of a batch. OpenSearch reads a body so, but in its query string `size` is a limit, and a user who meant one lost every match. That gets 400 again.

**Test.** `SearchTest`, `repro/fixed/high_level_client_is_refused.py`.
