# Statements were planned in front of the door (755)

**Who found it.** A model's independent test of floods, at 5ab525a0.

**How it showed.** A flood of joins with lists of 2,000 keys, over HTTP, was served at a third to a half of the capacity, with a p99 of 9 s. Another team's look-ups took 6 s at the median.

**The cause.** `/_sql`, searches and Parse planned first and met `Admission` afterwards. The planners had one queue of 2,000 with no limit of time, so the cores planned statements that were then refused.

**The fix.** A statement that needs a planner takes its ticket first, and its run takes that place over. One whose plan is cached passes when it runs, as before. See [the design](../one-door.md).
The planners' bound and refusal are gone. Their queue narrows the windows instead, since the workers may be idle beside it.

**Tests.** `EntranceTest.aStatementThatIsRefusedIsNotPlanned` and `oneThatHasBeenPlannedIsRun…`, and `AdmissionTest.aQueueForThePlanners…`.
`flood_queues_before_the_door.py` has had look-ups of 0.1 to 0.2 s in every run since. **The flood itself is only partly mended:**

| on four cores that others shared | served, of the capacity | p99, s, where 4 are allowed |
| --- | --- | --- |
| trained, with a capacity that was measured too low | 66 of 54 | 3.3 |
| untrained, four runs | 37 to 66% | **4.2 to 6.2** |
| the control, beside one of those | 103% | 2.4 |
| with no key made for a statement that is too long to be cached | 62% | 3.8 |

**Left.** A refused statement has still been decoded from JSON, lexed and hashed. In a profile HTTP's threads had a third of the samples, and a sixth of that was the key. Why the control, which lexes too, loses so much less was not found.

**The cost.** A statement holds a place while it is planned, and for up to 50 ms more if it is not run. In an overload a Parse can get 53000, and a wrong statement may get that in place of its own error.
While it waits to be planned it is not listed in `cutline.queries`, and that wait is not in its statistics. `CREATE VIEW` still plans without a ticket.

The fuzzer's stand-in for the engine had asserted that preparing a statement passes no door, so `PastFindsTest` failed. It now has a real `Admission`.
