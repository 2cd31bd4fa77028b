# K49: a node refused bulks after its partition had ended

Found by [half an hour at full load](long-run-was-void.md#the-second-try).

**How it showed.** After two of three partitions, the victim refused bulks for up to 0.3 s. `healed_node_refuses_bulks.py` stages it in 70 s: ten bulks got 429, up to 1.0 s after the links were back.

**Cause.** `WriteWindow` leaves out a group that has stopped. With its first answer the group counted again, with up to 20 s of writes under way and a window of one answer. That looked like a flood.

**Fix.** What is under way when a stopped group answers again does not count. That allowance shrinks by a sixteenth of each answer, or by half while writes are refused, and is never more than is under way. A group that is merely slow gets no second one before the first has gone.

**Tests.** `WriteFloodTest.whatAPartitionHasGathered…` had 42 and 233 refusals without the fix. `aFloodThatFollowsAPartition…` guards the other side. The script says `ok`. The half hour was not run again.

**Cost.** A flood that follows a stall keeps its long queue for up to twice as long. At first it always shrank by half, so above half of a group's capacity some writes got 429 until the backlog had gone (`aBacklogThatShrinksOnlySlowly…`). That now takes over nine tenths.
