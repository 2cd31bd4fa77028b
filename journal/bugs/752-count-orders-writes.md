# A `_count` made every write of its index wait for a slow node (752)

**Who found it.** A model's independent test of the index service, at 5ab525a0.

**How it showed.** Beside a node with a round trip of 0.8 s and five counts a second, a sound node's bulks of other documents took 0.6 s, and a quarter of them got 429.

**The cause.** `RecentTouches` said both which tickets are too old and who waits for whom. A count made it forget every key, and a request then waited behind every place whose keys were forgotten.

**The fix.** `WaitingKeys` has an exact queue for each key that a place waits for, and writes wait by that alone. A read takes a number, which turns older tickets away, and waits for the places ahead of it. Nothing waits for a read.
An entry without writes, as `_delete_by_query` and a new field log, is taken like a count. Forgetting keys for want of memory no longer orders writes either. Counts stay in the line, so [412](412-failed-write-after-a-read-with-no-clock.md) stays as it was.

**Tests.** `TicketSimulationTest.aSlowNodeHoldsUpOnlyWhatItWritesAndThatBriefly` failed before in 22 of its 40 cases, which go up to a round trip of 10 s. That simulation now also judges reads, and catches a planted read that passes the line.
`count_makes_all_writes_wait_for_a_slow_node.py` refuses 0 of 450 bulks, with a median of 0.021 s.

**The cost.** About 80 bytes for each key of a waiting request, which are not charged. Its writes are, at 64 bytes and their size. Speed on hot keys was not timed again.
