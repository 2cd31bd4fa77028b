# A large write whose client had hung up waited for room, and undid a later one

Found by a model's independent check of clients' records against the promises.

**How it showed.** Among six senders of 4 MB texts, a client hung up on its own text, and 3 s later wrote a small version through another node. Up to 9 of 11 such writes were undone (`small_writes_wait_with_a_large_document.py abandoned`).

**The cause.** The fix of bug 189 tests a write's age only when it reaches its leader. It may then wait 15 s for room while small writes pass.

**The fix.** A write that has waited over a second for room is sent back, and its sender looks for its client before it sends it again. The leader keeps the room meanwhile, for 1 s and 0.25 s for each MB, or a write whose client still waits would go round for ever. No message changed.
Testing `stale` again would not do: it allows 2 s for each MB, and twice the leader's last reply time, which is 15 s here.
The only other wait in which a write can be passed is that for a quorum, which is bug 269.

**The test.** `WaitingWriteTest`.

**The cost.** Such a write travels twice. If that takes longer than its room is kept, it queues again, and may get 503 after 20 s. The room of an abandoned write stands idle for that time.

**What is left.** A large write that is held up on its way to the leader may still arrive 2 s late for each MB. Below wire level 8 nothing is sent back.
