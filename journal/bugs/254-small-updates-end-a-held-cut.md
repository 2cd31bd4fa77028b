# Small updates ended a held cut beside large documents

Found by a model's independent test of writes. The [bound on held cuts](k65-held-cuts.md) caused it, and it was never released.

**How it showed.** An index had 60 documents of 1 MB and ten tiny ones. After 100,000 updates of the tiny ones, a transaction lost its cut beside 46 GB of free disk (`small_updates_end_a_held_cut.py`).

**The cause.** Each superseded row was priced at the average of the shard's flushed rows. That also priced large rows among many small ones far too low.

**The fix.** A guess from the sizes of segments now only starts a weighing (`HistoryWeight`). In the background, that reads each superseded row on disk and 32 others of its segment, and shares the segment's files among them by length. Only the weight can end a cut for want of disk.

**What was rejected.**

| Option | Why not |
| --- | --- |
| Cap the price at the size of the shard, or use each segment's average | Small and large rows share segments. |
| Read the old row at each write | Every overwrite would pay for a rare case. |
| Let a held cut take three times what is spare | Tried: it left 272 MB of 2 GB, against 776 MB, and merges need room to free the rest. |

**The tests.** `HistoryWeightTest`, whose four cases failed with the average, and `CutRetentionTest.aHeldCutThatIsOnlySuspected…`.

**The cost.** While the guess is over the node's room, each shard with old history rereads it, for at most half of the time. No format or message changed.

**What is left.** Space does not come back at once. Large documents were rewritten at up to 10 MB/s among 100,000 small ones, on a disk of 2 GB. The average never ended the cut, and writes were refused after 1,207 MB. The weight ended it by 800 MB, but writes were still refused 40 s later. That load is too much for the disk: with no cut held they were refused after 2,166 MB.

On a disk of 600 MB at 2 MB a second, writes were refused at 235 MB in one run with this fix, and not by 310 MB in another. Neither the code before it nor a run without a held cut was refused by then. That has no test.
