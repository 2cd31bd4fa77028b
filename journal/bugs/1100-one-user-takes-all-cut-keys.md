# One user could take all cut keys (1100)

Found by a model's review of the code, as J15.

**How it showed.** It was not staged on real nodes. The keepers held 100,000 open keys in all, so a user with some thousands of new keys a second would have got everyone's refused.

**The fix.** A user may open a key only while it has fewer than are left, of 200,000. So one alone still gets 100,000, and always leaves as many as it takes. Until `finish-upgrade` a keeper is not told the user.

**The test.** `CutKeysTest.oneUsersKeysLeaveRoomForAnothers`.

**The cost.** By count, a voter's votes may take about 30 MB.
