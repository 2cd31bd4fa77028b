# A key that many suppliers share turned the join index off (734)

**Found** by a model's independent test of large joins.

**How it showed.** `one_shared_domain_turns_off_the_join_index.py`: once 0.3% of the suppliers had the domain `unknown`, which no order had, the usual join cost 28 times as much from the next restart on.

**The cause.** The planner refused numbers if a query selected over 64 members of any key, however few rows that key had in the larger index.

**The fix.** It now counts the pairs that such keys make, by the samples of both sides, against what it costs to send the keys. And a join index totals the rows of a key with 32 members or more once, and multiplies. So counts and sums no longer cost by the pair while a sample is older than the key.

**What stays.** A key that is hot on both sides still goes by keys, at 17 times the cost in the script's `both`. The planner cannot tell whether the workers will total the rows, since that is chosen as the join runs, and a wrong guess would give every pair. Other aggregates, such as `max`, still take each pair while the sample is stale. A key with over 4,096 members breaks the table of classes, so that joins go by numbers.

**Tests.** `RealSizePlansTest.aDomainThatManySuppliersShare…` and `JoinTotalsTest.theRowsOfAKeyThatManyMembersShare…`.
