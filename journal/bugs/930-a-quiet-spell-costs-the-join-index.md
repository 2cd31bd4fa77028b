# After ten quiet minutes, a few queries took the main join index apart (930)

**Found** by reading every use of idleness in `joinindex.build`, for what an analyst's queries do at night. Each case was then staged in a test. No answer was wrong.

| after ten minutes without the usual joins | took |
| --- | --- |
| look-ups by another column asked for a plain projection | the whole join index |
| joins by another key came in eight seconds | the whole join index |
| one join read a column that had no room | all its other columns, and its links |

At the real size the next usual join would then wait for a build of four minutes.

**The cause.** Ten minutes without a join counted as proof that joins had turned away. They prove only that nobody is asking anything.

**The fix.** A large join index never gives way to a plain projection or a small join index. It gives its room to another large one, or its idle columns to a new one, only once the new joins have come in as many seconds as its build takes, at a million rows a second. So the new joins have gone without for as long as the old ones would, should they come back. A new edition of the larger index still needs only half a minute.

**It costs** dashboards that turn to another key for good about four minutes more of joins by keys, at the real size. Look-ups by another column get no projection on a full node until the join index has been idle for a day.

**Tests.** `JoinIndexRoomTest.lookUpsByAnotherKey…`, `joinsByAnotherKey…` and `oneJoinThatReads…`. Each failed before.
