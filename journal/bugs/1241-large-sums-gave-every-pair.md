# A hot key gave every pair once a sum passed 2^63 (1241)

**Found** by a model's independent test of the fix of [734](734-shared-key-turns-off-the-index.md), which had brought it in. It was never released.

**How it showed.** `hot_key_with_large_sums_gives_every_pair.py`: a mean of times in milliseconds took 6 to 9 s by the join index, and under half a second by keys. The answers were right.

**The cause.** The coordinator let a key that is hot on both sides through because workers would total it. A worker whose totals overflow scans instead, and so gave each pair.

**The fix.** A worker that gives up on totals first counts the pairs of its hot keys. If those are millions, and many times the rows that it expects, it declines, and the join goes by keys as before. That covers a stale sample too. Sums of 128 bits would have kept the index, but at a cost in every loop of `Tally`.

**It costs** such a join two declined tries, and others of its kind their classes for a moment.

**Test.** `IndexJoinTest.aKeyThatIsHotOnBothSidesGoesByKeysOnce…`.
