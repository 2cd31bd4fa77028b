# A pattern was taken for a name that nothing has

Found by a model's independent test of the clients. The code is in fd08bf64 too.

**How it showed.** `DELETE /logs-*?ignore_unavailable=true` was acknowledged, and deleted nothing. A client's `exists` was false for a pattern or a list, and a name in date math counted no documents (`repro/fixed/patterns_are_taken_for_missing_names.py`).

**The cause.** Outside searches, the path's segment was looked up as one name.

**The fix.** `IndexNames` reads that segment. Requests that take one index give a pattern or a list 400. Those that take lists give date math and other clusters' names 400. Listings of aliases take patterns.
Deleting by a pattern would have been a new way to lose data, so it is refused.

**The test.** `OpenSearchConventionsTest.aPatternOrAListIsNeverTaken…`.

**The cost.** A job that sent such a deletion now fails, where it did nothing.

**More of the kind.** Writes of documents, changes of aliases and deletions of templates gave a pattern 404, and now give 400. `_cat/shards` takes an alias.
A mapping that was put through an alias got 503 in 9 of 12 races with the deletion of one of its indices. That index is now passed over (`AliasMappingTest`).

`GET /{pattern}/_doc/{id}` and `_mget` were missed at first. They now refuse it too (`OpenSearchConventionsTest.aGetOfADocumentRefusesAPattern`, which had pinned the 404).
