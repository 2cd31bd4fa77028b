# Bug 245: small log entries slowly fill the heap

Found in heap histograms of [the half hour](long-run-was-void.md#what-grows). The only objects that grew steadily were Ratis's records of log entries: from 14,531 to 36,920 on one node, in 21 minutes.

**Cause.** Ratis keeps 90 to 220 bytes on the heap for each entry of each file of a log. A log keeps eight spare files of 4 MB, and only the entries' contents were charged.
With entries of 200 bytes, that comes by arithmetic to as much as 40 MB for each group, charged to nothing. Ten writes a second get a group there in five hours.

**Fix.** `LogCache` charges those records to the logs' budget. A log that is over its share, and mostly for them, drops its spare files one by one. A file that the machine or a follower in touch needs still stays.

**Test.** `LogCacheTest.spareFilesGo…` fails without the fix.

**On a real node** of 160 MB, we rewrote one tiny document in each of 64 groups. Before the fix, 634,189 records were alive after about as many entries, and the live heap was 121 MB. The node was still running when we stopped, at 700,000.
With the fix there were 41,793 records after some 75,000 entries and 38,228 after 170,000, and the live heap stayed at 40 MB.

**Cost.** Where the budget is short, a replica that was away needs a snapshot sooner. No format changed.
