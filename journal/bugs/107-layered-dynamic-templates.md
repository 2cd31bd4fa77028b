# Layered templates lost their `dynamic_templates`

**Found by** a model's independent test of feeds and searches, beside OpenSearch 3.9.

**Cause.** A layer replaced every key but `properties`.

**Fix.** `MappingLayers` merges rules by name, and `_meta`, and the options of a legacy template's fields.

**Test.** `SearchTest` and its `SearchMeanings`, which compare with a real OpenSearch.

**Left.** Indices that were made before keep their mappings.
