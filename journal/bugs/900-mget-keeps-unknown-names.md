# `_mget`s of missing indices with long names ended the node (900)

**Who found it.** A model's independent test of the fix of [756](756-floods-of-mgets.md), which had brought it in.

**How it showed.** After 233 requests, each with a new `_index` of 1 MB, a node of 256 MB ran out of heap.

**The cause.** `ReadWindow` kept each name as the client had sent it, for up to a minute, and in no account.

**The fix.** Names that mean no index share one window. It costs a look at the metadata for each request.

**Tests.** `UnknownIndexReadTest` failed before. The finder's script gets all 700 answers.
