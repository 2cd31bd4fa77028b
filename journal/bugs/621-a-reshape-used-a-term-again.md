# A reshape of a restored index used a term again

Found by a tester who had not written the reshape.

**How it showed.** An index was reshaped, put in a snapshot and restored. A client read a document at `_seq_no` 0 and `_primary_term` 1000001, and another overwrote it. After a reshape of the restored index the newer document had those same numbers, so the first client's conditional write succeeded, and undid the other's.

**The cause.** A restored or adopted index begins at epoch 0, but its rows keep their terms. Its first reshape took epoch 1, as its origin's had.

**The fix.** The hidden index's epoch is at least the seconds since 2020, as an era's number is, and above that of every index in the cluster. So its terms have 15 digits, which a double still holds exactly.
To store the origin's epoch would need no clock, but snapshots that exist do not have it.

**The test.** `ReshapeTest.aReshapeUsesNoTermThatAnAdoptedIndexHasBroughtAlong` fails without the fix.

**What is left.** If the origin is gone, and the clock has been set back to the second of its reshape, the terms can still meet.
