# Any user could push changes out of the audit log, and a full disk lost them

**Found by** a model's review of the known issues (K27).

**Cause.** All changes, failed ones too, shared ten rotated files. A line that could not be written was dropped.

**Fix.** Each line also goes to `made/USER.log` or `failed/USER.log`, which rotate by themselves. A change that cannot be written waits in memory, and is tried again with each later line and at a stop.

**Not chosen.** To keep every file lets one user fill the disk. To refuse a change whose line cannot be written would refuse the deletion that frees a full disk.

**Tests.** `AuditLogTest.noOtherUsersChangesAndNoFailuresPushOutAChange` and `aChangeIsWrittenOnceTheDiskTakesIt`. Both failed without the fix.

**Cost.** A change is written twice, and each user may fill twenty files.

**Left.** A user can push out its own changes by 160 MB of successful ones. No fix is possible within the promises: the log has a bounded size, it may fail no request, and a user may make any number of changes.
Any rule for which lines go can be played by one who knows it. Only collecting the files keeps all. Lines that wait are lost if the node ends before its disk takes them.
