# Statements that had timed out kept their cores

Found by the outside check of f5f98ea.

**How it showed.** After a few statements with a `LIKE`, a `translate`, huge numerics or nested `IN`, no node answered `SELECT count(*)`, though their clients had long been told of a timeout.

**Cause.** Checkpoints lay between batches, and one batch, or one value, can take hours. `IN` also computed its left side once for each item that was not a constant.

**Fix.** `Effort` carries the checkpoint that a piece of work already has to the code below it, in a scoped value. Each loop whose length a client chooses says what it spends, and
every 16,384 steps the checkpoint runs. It gives up the core if the slice is over, and throws if the work is no longer wanted. Queries, scans, relays, views and the writing of rows to a client all bind theirs.
What spends: each leaf of an expression and each call of a function, `LIKE`, regular expressions, searches, `translate`, `match`, series of numerics, the comparing and hashing of wide values,
keys that share a hash, sorts by many keys, and a scan's own conditions. `IN` computes its left side once.

Two traps follow. A thread must not give up its core while it holds a lock, so the four locks under which work spends use `CpuScheduler.keepingCore`. And a static initializer that
is stopped breaks its class for good, so the one that parses uses `Effort.unstoppable`.

**Tests.** `StoppingTest` counts checkpoints inside each kind of loop. `EndlessExpressionTest` runs a light query beside an endless one, and cancels that, on workers and on the coordinator.
`EvaluatorTest` has the nested `IN`, and `HungryTest` has ten endless shapes and a row that is slow to write. The three scripts of this bug say `ok`.

`timeout_does_not_stop_like.py` later failed once, with three nodes on three cores. Thread by thread, the time was the JVM's two compilers', which were still at work half a minute after the start.
The script now counts every thread but those, against the same limit. Someone who had not written that change found it as strict: the time of every other thread still counts, also of one that ends,
and on four cores it says `BUG` on f5f98ea (1.2 to 1.3 cores a node, where 0.5 are allowed) and `ok` on b9623d1b (0.1).

**Cost.** A look-up of the scoped value for each call of a function on a row, and for each value wider than 256 characters or digits. On 300,000 rows and a busy machine, in one run each and once warm, a query took these CPU-ms before and after:
a function of text 22.9 and 22.6, a `LIKE` 12.0 and 12.6, a join 7.8 and 9.0. The rounds of one build differed by more than that.

**Numerics of 130,000 digits (K40).** Of 19 operations that were timed on busy cores, two ran for a second or more with no checkpoint: a whole power (2.7 s), and the JDK's quadratic reading of digits (1.0 s).
A power now spends between its squarings (`StoppingTest`), and digits are read by Jackson's parser (0.04 s, with no test of its speed). One multiplication or division is still not divided, and statements with one took under 0.2 s.

**Attacked.** Someone who had not written the fix ran twelve queries (`match` on memtables, numeric joins, long keywords, patterns) from ten connections on two nodes with one core each, beside writes, with
timeouts from 2 ms and views on. Nothing deadlocked, and the 517 answers that came were right, as were all twelve afterwards. In two earlier runs with heavier constants, two of the queries ran into the limit of 60 s;
alone they took 14 s. A view whose patch had become endless, and twelve other endless statements, stopped using their cores after their timeouts. Relays were not tried.
