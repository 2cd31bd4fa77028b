# Searches matched what OpenSearch spares

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** Options were ignored by name, whatever their values. Terms were compared as written, though values are rounded or have several spellings. A sub-field that `import` left out passed for one that no document has.

**Fix.** `Harmless` lists the values that may be ignored. Terms and bounds of `scaled_float`, `float` and `half_float` are rounded. A term of an `ip` finds mapped addresses, which costs it its index. Unmapped sub-fields are refused.

A second test found that the headers of an `_msearch` still dropped options by name, and that `allow_no_indices=false` was held only against the whole list of names, and not at all in a plain `_count`. Headers now go through `Harmless`, and each pattern must match (`repro/fixed/msearch_and_count_ignore_options.py`). A search of no index fails if its named cut does not exist.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** [Buckets and `null_value`](buckets-unlike-opensearchs.md) have their own entry. A stored template with `hidden` still makes visible indices, since sinks would drop the writes if it failed.
