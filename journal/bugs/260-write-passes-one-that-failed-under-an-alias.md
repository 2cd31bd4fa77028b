# A bulk's write passed one that had failed under an alias

Found by a model's reading of the code.

**How it showed.** In a test of the endpoint, a bulk wrote one document through an alias, and then under its index's name, on a node without the metadata. The first got 503 and the second was saved. The client's second try would undo it.

**The cause.** An index and its aliases share their order only once their names are resolved. An alias needs a lease for that, and an index's own name does not.

**The fix.** When a name fails with 429 or 5xx, later writes to the same ids fail with it, in the index that the node knows by that name.
The ids are kept as bits, since a set could outgrow the request's memory. Failing every later write to the index would have broken promise 8.

**The test.** `LargeBulkTest.noWritePassesOneToItsDocument…`.

**The cost.** In such a bulk, a write whose id shares one of 262,144 bits with a failed one's is refused too.
