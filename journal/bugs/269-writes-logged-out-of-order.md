# A leader logged writes out of the order in which they came

Found by a model's independent test of the second fix of [252](252-suspended-leader-takes-a-failed-write.md), which caused it. No release has it.

**How it showed.** The only peer of an index's only node was paused. Clients hung up after half a second, and wrote a newer value through the same node. In 32 of 80 documents the older value won (`repro/fixed/later_write_passes_one_that_waits_for_clocks.py`).

**The cause.** Each batch was logged when its own wait for a peer's clock ended. Early batches waited a second. Once one had timed out, later ones did not wait at all. Changes to the metadata could pass one another in the same way.

**The fix.** `OrderedSteps` logs a batch or a change only after the one before it has been logged or dropped.

**The tests.** `WaitingWriteTest.noWritePassesOneThatWaitsForAQuorum`, `LateChangesTest.noChangePassesOneThatWaitsForAClock` and `OrderedStepsTest`.

**The cost.** A lost confirmation holds up the group's later writes too, until it times out after a second.

**A lead.** With one follower paused and the other's connections being reset, writes whose clients had hung up 0.3 s before undid later ones in fd08bf64 too: 21 of 204. That is within [the time that a late request has](../../docs/limits.md#what-can-lose-data), and was not traced.
