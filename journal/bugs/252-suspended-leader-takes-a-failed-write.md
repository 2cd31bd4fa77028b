# A leader whose clock had stood still took a failed write

Found by a model's independent test of the fix of [231](231-clock-jump-keeps-a-failed-write-alive.md).

**How it showed.** A sender was cut off, and its leader's machine was suspended for 21 s with its monotonic clocks stopped. The write got 503, and then replaced a later one (`repro/fixed/suspended_leader_takes_a_failed_write.py`).

**The cause.** A leader judged a request's expiry by its own clock alone.

**The fix.** The time that leaders tell and go by now includes what [other clocks](../second-clock.md) show to have been lost. That holds for the metadata's leader too.
A loss that both the wall clock and a peer show counts twice. With the larger of their totals, an old step of one would hide a new stop that only the other saw.

**The test.** `ResendSimulationTest.aLeaderWhoseClockStoodStill…`. The metadata's side has none.

**The cost.** After a forward step of some clock, requests that are under way are sent again.

## When its wall clock stopped too

**How it showed.** It was first only read. With `wall`, the script lets a later write and then the failed one reach the woken leader before any peer's reply. The failed one won.

**The fix.** A leader has its quorum confirm it before each entry of writes, and before each change to the metadata. The replies carry clocks, so the stop is known when expiry is judged.
Where they carry none, as for an only voter, it probes a peer. If the quorum is too slow to confirm, any peer's clock will do.
A stop after that look is harmless, since whatever could pass the write waits for replies of its own. So reads, cuts and the metadata's syncs now look for overdue writes after their replies.

**Not built.** The sender could vouch instead. Then each entry would wait for its slowest sender, one that cannot be called could not write, and a stop just after its word would still need the above.

**The tests.** `aLeaderThatHasYetToNoticeAStop…`, in `ResendSimulationTest` and `LateChangesTest`.

**The cost.** One more round trip to the nearest follower for each entry. A node's groups share those messages. Entries are now encoded on one thread. None of that was measured.

## When its quorum stood still with it

The peer that replies first may have stood still together with the leader, with all the clocks of both. And a leader that can call nobody goes by its own clocks.

**The fix.** [Tickets](../tickets.md) keep a failed write from replacing a later one, with no clock. The measures above now guard only its order against reads, cuts and other documents.

**The tests.** `aLeaderWhoseQuorumStoodStillWithIt…`, in `ResendSimulationTest` and `LateChangesTest`. The test that was expected to fail had no later write, and so asked for more than can be had without asking every sender.
