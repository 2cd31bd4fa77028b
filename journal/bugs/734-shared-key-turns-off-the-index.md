# A key that many suppliers share turned the join index off (734)

**Found** by a model's independent test of large joins.

**How it showed.** `one_shared_domain_turns_off_the_join_index.py`: once 0.3% of the suppliers had the domain `unknown`, which no order had, the usual join cost 28 times as much from the next restart on.

**The cause.** The planner refused numbers if a query selected over 64 members of any key, however few rows that key had in the larger index.

**The fix.** It now counts the pairs that such keys make, by the samples of both sides, against what it costs to send the keys. And a join index totals the rows of a key with 32 members or more once, and multiplies. So counts and sums no longer cost by the pair while a sample is older than the key.

A key that is hot on both sides went on by keys, at 17 times the cost in the script's `both`. The planner cannot tell whether the workers will total its rows, and a wrong guess would give every pair. The coordinator can, once it has the members' tags and the workers' steps. So the planner now offers such a join if it only counts and sums, and the coordinator declines it unless those steps are totals by tag. A decline costs one selection of members.

**What stays.** With a key that is hot on both sides, other aggregates, such as `max`, and groups by a column of the larger index still go by keys, or take each pair while the sample is stale. `Tally` holds only counts and sums, and running sums subtract from it, which an extreme cannot. A key with over 4,096 members breaks the table of classes, so that joins go by numbers.

**Tests.** `RealSizePlansTest.aDomainThatManySuppliersShare…`, `JoinTotalsTest.theRowsOfAKeyThatManyMembersShare…` and `IndexJoinTest.aKeyThatIsHotOnBothSides…`. The script's `both max` is expected to fail.
