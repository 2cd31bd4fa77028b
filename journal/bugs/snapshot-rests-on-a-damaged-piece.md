# A snapshot was a success, and could not be restored

The manual admitted it, and a model's review of the known issues listed it.

**Cause.** A snapshot borrowed an earlier one's pieces by their size alone. One that had rotted spoiled every later snapshot, and only a restore found out.

**Fix.** The sender reads each piece that it would borrow, and sends the file again unless all match their sums. New pieces, manifests and the outcome are read back too.

**Tests.** `ShardCopyTest.aPieceThatHasRottedInTheRepositoryIsSentAgain` and `aPieceThatIsStoredWronglyFailsTheCopy`.

**Cost.** Each snapshot reads its whole size from the repository, so one with nothing new takes about as long as the first. It still stores only what is new. The rates were not measured again.

**The page cache (J2).** A folder's pieces were read back from memory, so what the disk had made of them went unseen. Each read now first has Linux drop its copy (`BlobStoresTest.aBlobThatWasJustWritten…`, by the bytes that the thread fetches from disks).
So a snapshot reads its whole size from the repository's disk. That was not timed.

**Left.** A piece that rots later harms every snapshot that shares it, as sharing must. `"incremental": false` shares none.
