# Bug 245: small log entries slowly fill the heap

Found in heap histograms of [the half hour](long-run-was-void.md#what-grows). The only objects that grew steadily were Ratis's records of log entries: from 14,531 to 36,920 on one node, in 21 minutes.

**Cause.** Ratis keeps about 220 bytes on the heap for each entry of each file of a log. A log keeps eight spare files of 4 MB, and only the entries' contents were charged.
With entries of 200 bytes, that comes to some 40 MB for each group, charged to nothing. Ten writes a second get a group there in five hours.

**Fix.** `LogCache` charges those records to the logs' budget. A log that is over its share, and mostly for them, drops its spare files one by one. A file that the machine or a follower in touch needs still stays.

**Test.** `LogCacheTest.spareFilesGo…` fails without the fix.

**Cost.** Where the budget is short, a replica that was away needs a snapshot sooner. No format changed.
