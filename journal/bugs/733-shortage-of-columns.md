# A shortage of columns became a standstill (733)

**Found** by a model's independent test at the limit of memory.

**How it showed.** With a tenth less native memory, the model's `buyer` query took 1,200 ms in place of 3. Inside [731](731-one-join-stops-all.md) it stopped every join.

**The cause.** A look-up sorted each large segment that lacked postings, and the cache then evicted those, with their codes, for the next segment's.

**The fix.** The cache gives up idle columns first, then postings, and codes last. Once a large segment that is being read has lost arrays, none is sorted for 15 s unless there is room to spare, and look-ups scan its codes. Meanwhile idle columns leave the native memory, postings there make way for codes, and idle projections go.

**A wrong turn.** At first none was sorted for 30 s, whatever the room. One eviction in a cold start then left the model's `buyer` queries scanning for that long.

**It costs** the bound on the rows that a list of keys visits, during a shortage.

**What stays.** Admission does not see the builds that wait at `buildWithoutRoom`, and codes that do not fit are still built again for each query.

**Tests.** `ColumnShortageTest`.
