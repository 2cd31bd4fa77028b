# A memtable counted its index of terms again at every write

Found by the outside check of f5f98ea.

**How it showed.** `search_inflates_memtables.py`. Once `match` or a look-up by `_id` had indexed a memtable, a few megabytes counted as
gigabytes. That took the pool from everything else, and joins of another index were refused for memory.

**The cause.** `Memtable.bytes()` is the documents' bytes plus those of the indices. Each write stored that sum as the documents' bytes.

**The fix.** A write adds only its own size.

**The test.** `SharedPoolTest.aMemtablesIndexOfTermsIsCountedOnce` fails without the fix. The script says `ok`.

**The cost.** None.

**Attacked.** Someone who had not written the fix ran `match` on memtables beside joins and writes for 50 s. No query was refused for memory.
