# The SQL catalog lacked an acknowledged index

**Found by** a model's independent check of the promises.

**How it showed.** After a short pause, a node had no row in `information_schema.tables` for a new index (`repro/fixed/catalog_lacks_an_acknowledged_index.py`).

**Cause.** The catalog went by the leased state, and creating an index waits for no lease.

**Fix.** A statement that lists indices asks the metadata's leader. Making each creation wait would have held writes up for 10 s beside a dead node.

**Test.** `CutAndCatalogTest.theCatalogOfANodeThatLagsListsANewIndex`.

**Cost.** One call for each such statement, which waits out an election.
