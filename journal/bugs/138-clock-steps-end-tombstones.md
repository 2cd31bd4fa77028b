# Steps of a wall clock ended tombstones early

Found by two independent tests by models, of the storage and of the promises, at fd08bf64.

**How it showed.** A leader's clock was set back and forth by a minute, 40 times. A deleted document then returned in an older version, 34 s after its delete (`clock_steps_bring_back_deleted_document.py`, `jumping_clock_ends_tombstones.py`).

**The cause.** Entries bore their leader's wall time. A shard took up to 20 s of each step forward, and gave nothing back.

**The fix.** A leader times the entries of its term by its monotonic clock, a twentieth slow, since a time service may slew that too (`TermClock`).
Each term begins before the last one began, so a change of leader adds nothing, also for a shard that has missed some terms' entries. Shards read the times as before, so stored logs replay alike, and no wire level is needed.

Beginning each term at zero was the first design. But a `Lineage` tells two leaders of one term apart by the time of its first entry, so the wall clock still chooses how far back a term begins.

**The test.** `ResendSimulationTest.theTimesOfEntriesAdvanceNoFasterThanTimeWhateverTheClocksDo`.

The planted bug `skip-log-on-start` knew old entries by their wall time, and now goes by their term.

**The cost.** Tombstones last a twentieth longer, and up to 20 s more for each change of leader.

**What is left.** During an upgrade, a lead that goes to a node of the older build adds up to 20 s. Tombstones have a minute to spare, but none beyond a longer `gc_deletes`.

## Jumps of the monotonic clock

A model's independent test ended tombstones with 80 jumps of 25 s in one term (`repro/fixed/monotonic_jumps_end_tombstones.py`). A term's times now go by the [`AwakeClock`](231-clock-jump-keeps-a-failed-write-alive.md),
so tombstones last longer by their leader's pauses. `ResendSimulationTest.theTimesOfEntries…` deals such jumps too.
