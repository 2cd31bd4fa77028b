# Searches matched what OpenSearch spares

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** Options were ignored by name, whatever their values. Terms were compared as written, though values are rounded or have several spellings. A sub-field that `import` left out passed for one that no document has.

**Fix.** `Harmless` lists the values that may be ignored. Terms and bounds of `scaled_float`, `float` and `half_float` are rounded. A term of an `ip` finds mapped addresses, which costs it its index. Unmapped sub-fields are refused.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** Aggregations count an address's spellings apart. A stored template with `hidden` still makes visible indices, since sinks would drop the writes if it failed.
