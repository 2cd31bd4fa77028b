# A reshape of a restored index used a term again

Found by a tester who had not written the reshape.

**How it showed.** An index was reshaped, put in a snapshot and restored. A client read a document at `_seq_no` 0 and `_primary_term` 1000001, and another overwrote it. After a reshape of the restored index the newer document had those same numbers, so the first client's conditional write succeeded, and undid the other's.

**The cause.** A restored or adopted index begins at epoch 0, but its rows keep their terms. Its first reshape took epoch 1, as its origin's had.

**The first fix.** The hidden index's epoch is at least the seconds since 2020, as an era's number is, and above that of every index in the cluster. So its terms have 15 digits, which a double still holds exactly.
That left a clock that is set back, once the origin is gone.

**The second needs no clock.** A snapshot, and the definition that a replica keeps, record the index's last epoch. A restored or adopted index inherits it, and passes it on.
Snapshots of 09c368c4 lack it, but their epochs only count accepted losses, and a reshape's is at least 1,000. The clock stays, since it also gets past the terms of indices that are simply gone.

**The tests.** `ReshapeTest` runs with the clock counted as set back. `aReshapeUsesNoTermThatAnAdoptedIndexHasBroughtAlong` and `norOneThatARestoredIndexHas` failed without the second fix.
