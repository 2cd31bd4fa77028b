# Bug 32: some memory is still charged to nothing

**One case is fixed, and the rest is open.** [The pool](memory-pool.md#what-is-still-open) leaves some uses of the heap to its slack, and a node ends if they outgrow that.

**How it showed.** `key_of_a_view_ends_node.py`. A query uses a parameter of 1 MB a thousand times. With the cache off it is answered, eight times over. With the cache on, it ends
a node of 512 MB with `OutOfMemoryError`.

**The cause** of that, from reading the code: `BoundQuery.key` writes out each use of a constant, and nothing is charged for it. No heap dump was taken.

**Fix.** A query whose constants, counted at each use, pass 8 MB gets no view, and runs in full each time, which is all that it costs.
`BoundQueryTest` failed without that, and the script now says `ok`. With the constants in `WHERE` on three nodes, the query gets 53200 and no node ends.

**Not staged.** Flushed memtables that readers hold, Lucene's buffers, the pages of an idle divided join, checksums, and the documents that a projection has yet to follow. Before these fixes the fuzzer
ended a node of 1 GB about once in 400 rounds, and one froze for five minutes. Neither came back when its seed was run again.

Parsing is now charged ([bug 29](bug-29-copies-of-a-statement.md)), and so are [a join's many keys](bug-new-wide-self-join.md).
