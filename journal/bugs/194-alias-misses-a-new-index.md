# `_count` and `GET` of an alias missed an acknowledged document

**Found by** a model's independent check of a record of requests.

**How it showed.** Two writers raced to an index that a template gives an alias. After the second had its 201, a node that had been paused for a few seconds counted the alias without that index.

**Cause.** Only the request that created the index waited until every node with a lease knew it. The index opened meanwhile, and took other writes.

**Fix.** The first group of an index with aliases waits for the same before it says that it has started (`Reconfigurer.start`). The index is closed until then, whether a template, a `PUT` or a restore made it. Asking the metadata's leader for each read by an alias would have made those depend on it.

**Cost.** Beside a node that has just gone silent, every writer to the new index waits for its lease, as the creator always did. During an upgrade the fix holds only if that group's leader has it.

**Test.** `NewAliasTest`, `repro/fixed/count_of_an_alias_misses_a_new_index.py`.
