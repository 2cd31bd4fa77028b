# One cast to `jsonb` ended every node (741)

**Found by** a model's independent test of the clients.

**How it showed.** A document of 1.75 MB held 250,000 numbers such as `1e5999`. `_source::jsonb ? 'colour'` then ended three nodes of 500 MB with `OutOfMemoryError` (`jsonb_exponents_end_every_node.py`).

**The cause.** The tree was built of numerics, whose exponents are written out at once, so seven characters became 2.5 KB. The bound on added characters was tested only when the whole tree was written.

**The fix.** The tree holds each number with its exponent, and only writing expands it, under the bound that was there. So a tree is at most about 30 bytes for each character of its text, which is what a cast is charged. `?` reads the text and builds no tree.

**The same elsewhere.**

- A `jsonb` literal of over 4,096 characters was read by the binder, uncharged. It is now left to the query, as a long array is.
- A `jsonb` parameter was charged nothing, and 5,000 of eight characters each became 650 million. See [745](745-parameters-under-no-timeout.md).
- A string that was lifted out of a statement, such as `'1e100000'`, was kept as its value under the charge of its text. It now stays a literal, which the planner keeps as text.

**Tests.** `JsonbTest.exponentsAreNotWrittenOutBeyondTheBound`, `SessionChargesTest.aShortStatementKeepsNoValue…` and `EveryTypeTest`.

**Cost.** A `jsonb` literal of over 4,096 characters is read once for each batch, and its errors come when the query runs.
