# Searches matched what OpenSearch spares

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** Options were ignored by name, whatever their values. Terms were compared as written, though values are rounded or have several spellings. A sub-field that `import` left out passed for one that no document has.

**Fix.** `Harmless` lists the values that may be ignored. Terms and bounds of `scaled_float`, `float` and `half_float` are rounded. A term of an `ip` finds mapped addresses, which costs it its index. Unmapped sub-fields are refused.

A second test found that the headers of an `_msearch` still dropped options by name, and that `allow_no_indices=false` was held only against the whole list of names, and not at all in a plain `_count`. Headers now go through `Harmless`, and each pattern must match (`repro/fixed/msearch_and_count_ignore_options.py`). A search of no index fails if its named cut does not exist.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** [Buckets and `null_value`](buckets-unlike-opensearchs.md) have their own entry.

**A stored template with `hidden`** must go on making indices, or sinks would drop their writes. At 09c368c4 a deletion by pattern then hit them. `HiddenNames` now refuses a search or count whose pattern reaches an index only by a name that its template hides (`SearchTest.aTemplateThatWasStored…`).
To pass over them, as OpenSearch does, needs a flag on each index, which those that exist lack. The template is no proof, since an index may be older than it or have overruled it, and a wrong guess would drop hits in silence. Once the template is stored again without `hidden`, or deleted, its indices are visible.

**Other options of such a template** changed what OpenSearch matches, and were dropped: a default search pipeline, a changed `standard` analyzer, `allow_unmapped_fields` and `split_queries_on_whitespace`.
`UnheededOptions` refuses searches of the indices that it matches, until it is stored again. Writes and SQL go on (`SearchTest.aStoredOption…`).
