# After a reload by alias, the old join index kept its memory for good

Found by a model's independent check of 09c368c4, with a large user's loads.

**How it showed.** Load the suppliers anew, move the alias, and delete the old index. `_cat/projections` still listed a ready join index for `null.domain`. If two did not fit, the new one
was never built, and every join sent its keys as text: 0% of joins went by numbers for the 810 s that were watched. Answers were right.

**The cause.** Nothing forgot a join index whose origin was gone. One was evicted only after 600 s without use, but the fallback's lists of keys are looked up in any join index by that key, which counted as use.

**The fix** has two parts, since users often keep yesterday's index as a way back.

- Each second a node drops the translators whose origin its metadata no longer has. Their join indices and links go with them. A missing entry is enough here, since all of it is a cache.
- A join index that lacks room may evict one by the same key that it *supersedes*: 32 joins have done without it, and none has named the other for 30 s.

Not counting lists as use would have been simpler, but leaves ten minutes of slow joins after each reload. Evicting at the first join was dropped: one analyst's join with another table, in a quiet half minute, would cost the dashboards their index.

**The tests.** `ReplacedOriginTest`, whose first two cases each failed without their part, and `repro/fixed/deleted_index_keeps_its_join_index.py`.
A first version gave the node room for 1.75 join indices, and none was built: a build needs more than it leaves. The test now searches for the least room.

**What is left.** The new join index is built from the shards, which takes two minutes at real size. Keeping the rows and mapping old numbers to new ones belongs to the new layout.
