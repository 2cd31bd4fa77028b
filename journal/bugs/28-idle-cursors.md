# Bug 28: a few hundred idle cursors ended a node

Found by the outside check of f5f98ea.

**How it showed.** Some 600 connections that had each fetched a page, or had stopped reading, ended a node of 1 GB. Fewer did if the answer came from a view.
A cursor that had timed out kept its cut. An answer that had grown far past 8 MB still came from its view.

**Causes.** A connection kept the batch that it was in the middle of, of up to 8 MB. Closing an idle cursor to make room gave back that batch's charge and not the batch,
so ever more were let in. A view's answer was charged to no pool. The timeout stopped only the execution. An answer's size was tested only on the run that made it a candidate.

**The fix.**

- `OutputBuffer` hands over a batch of more than 128 KB in pieces of 64 KB. The rest stays in the buffer, from which it can go to disk.
- The piece in hand stays charged until the reader lets go of it, even after a cancel. Between fetches the connection gives it back (`unread`), so that a timeout or an eviction frees it.
- A view's answer goes through the same buffer (`Delivery`), so it is charged, spooled and evicted like any other. If there is no room for it, the query runs in the ordinary way.
- Cancelling a query frees its cut. An owner drops a view whose answer has passed 8 MB.

**Tests.** Two in `IdleCursorsTest`, two in `ViewTest`, and `SessionTest.aSuspendedCursorHasATimeLimitOfItsOwn`. Each failed with its part of the fix taken out. The four scripts
said `ok`, once each. With 900 cursors on 1 GB, queries were charged 163 MB, and 228 MB if the clients had stopped reading. With 600 cursors on a view on each node, the whole pool held about 60 MB.

**Cost.** A wide batch is copied once more, references only for text, and a spool has more and smaller blocks. A view's answer of over 128 KB has a virtual thread until it has been read.
None of that was measured. No format or protocol changed.

**Left.** A client that does not read its socket keeps its piece, or its one wide row, until it is dropped after ten minutes; that is charged. An owner's reply is charged only once it has been
decoded. The lines of an `EXPLAIN` in a suspended portal are not charged. A cursor that has timed out is listed as running until its client comes back.

**It came back once.** Bug 32's charge for a query in transit kept the call to the view's owner, to know when it ended, and with it the whole answer, for as long as the cursor lay idle.
A run of all the scripts found it: `cursors_on_a_view_end_node.py` ended a node at 214 cursors, and at 211 in a second run. Only the call's end is kept now. `ViewTest.anIdleCursorDoesNotKeepTheOwnersReply` failed without that.

**Attacked.** Someone who had not written the fix opened 240 cursors on scans, sorts, groups, a join and views, with rows of 140 bytes to 21 KB. They lay idle while big queries ran, and were then read
in fetches of 1 to 4,096 rows. Each gave every row once, in order where it had one. Of 500 more, with 90 MB for queries, 399 did so and 101 had been evicted: each of those got 53200, and no rows after it.
With only 40 MB for queries, opening such cursors was very slow, and the code from before the fix waited 16 and 32 s there too.

**Attacked.** Someone else attacked the fix for the owner's reply on three nodes of 400 MB, with 480 idle cursors on each of three repeated queries, of 6 to 40,000 rows and up to 3 MB. No node ended. Of 90 that were read on after a write,
75 gave the rows of their own cut, and 15 with rows of 500 KB had been evicted and got 53200.
