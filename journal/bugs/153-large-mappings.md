# Thirty empty indices ended nodes, and again at every start

Found by a model's independent test of limits and rights, at fd08bf64.

**How it showed.** `repro/fixed/large_mappings_end_every_start.py`: each index had 990 fields, eight nested levels deep under one long name. That is 26 KB as a request and 6 MB as metadata.

**Cause.** Nothing bounded the mappings and aliases in all. Each field had its own copy of the names around it, in each of a node's three copies of the state.
Every change encoded the whole state twice, each time in a buffer that doubled and was then copied once or twice.

**Fix.**

- The metadata's leader tries a command before it logs it, after those still on their way. It refuses growth beyond a sixteenth of its heap (`MetadataRoom`). What does not grow the state always passes.
  Users and roles have an eighth as much, apart, so that a full catalog keeps nobody from revoking a right. Applying a log is unchanged.
- Equal names and options are shared on the heap.
- Files and checksums take the encoding in pieces. The leader makes it whole only for a node that has no recent state, and then at its exact size. So a folder that the old build could write opens in the same heap.

**Options not taken.** Storing a field's nesting as depths needs a new format, and would not have helped a folder that cannot start. A fixed bound is either too low for a large cluster or too high for a small heap.

**Tests.** `MetadataSizeTest`.

**Cost.** A client's command is applied once more on the leader, and once for each that arrives while it is on its way. That was not timed.

**Left.** The bound goes by the leader's heap, so a node with a far smaller one can still run out. When the bound refuses a bulk's new fields, all its writes to that index fail.
