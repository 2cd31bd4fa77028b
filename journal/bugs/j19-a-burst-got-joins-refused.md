# A burst of changes to the small side got joins refused (J19)

**Found** in a model's runs at the real size. [Its causes and their mends](../bursts.md) came earlier, and the last run of the whole refused none.

**Tried again** on the model of `repro/lib/scale_model.py`, on eight shared cores: 360,000 changes in about 9 s, and then 150 joins a second. None was refused. The p99 was 1,951 ms for 10 s, and about 110 after that. Nothing was changed for it.

**What stays.** Joins are slow for those seconds, so with less CPU to spare some are refused, as 311 were at 300 a second in an earlier run. A profile had 28% rewriting slabs and 6% in `Listing.find`, which the rewriting ends. To pace the one would prolong the other, and that was not tried.

**Test.** `burst_of_changes_gets_joins_refused.py`.
