# Small join indices were built and dropped again and again (1140)

**Found** as a lead by a model's independent test, on nodes of 1 GB with 3 million orders each. The cause was read, and staged only in a unit test.

**The cause.** All projections but the large join indices share a third of the cache's heap, and beyond it the idlest went. Nothing remembered that. A minute later the same one was built again, to be dropped or to displace another. And a plain projection, which joins ask for only while they lack their index, could displace that index.

**The fix.** `HeapShare` remembers for an hour what a dropped one took, and admits it only if that fits beside those in use. A join index in use precedes every plain projection.

**It costs** the loser of two that are both in use its turns: it stays without.

**Test.** `JoinIndexTest.oneThatHasLostItsShareOfTheHeap…`.
