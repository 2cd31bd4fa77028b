# A named cut that the metadata had forgotten did not protect its index

The journal admitted it, and a model's review of the known issues listed it.

**Cause.** After `accept-metadata-loss`, a deletion asks the index's groups for their cuts. If none answered, it took that for "no cut".

**Fix.** It is then refused with 503. One shard's answer is enough, since every shard has each cut.

**Test.** `NamedCutSimulationTest.aForgottenCutKeepsItsIndexWhileNoShardAnswers`. Its random stories no longer wake the silent groups first, but that alone did not find the bug.

**Cost.** In a cluster that has lost its metadata, an index that has lost every shard may need `accept-data-loss` before it can be deleted.
