# A waiting request got 503 when a loss was accepted in its index

Found by a model's reading of the code, and staged in a simulation.

**How it showed.** A write, `GET` or `_count` was waiting for its leader, and `accept-data-loss` began the index's next epoch. The request failed at once, and said that its index was deleted. That also struck sound groups, which hold an election at each new epoch.

**The cause.** `LeaderCall` took another epoch for another index.

**The fix.** The call goes on, as one that began a moment later would. It still fails, with the true reason, in three cases:

- It carries sequence numbers, which the new epoch voids.
- It is a write with an unanswered attempt, and its own group was rescued. That may not know what it has applied, and could apply the write twice.
- Its group was replaced by an empty one.

**A loss that the fix brought.** It missed that the deletes of `_delete_by_query` name a number and no term. A model's independent test had one delete a version that a salvage had given that number
(`repro/fixed/waiting_sweep_outlasts_an_accepted_loss.py`). They now fail too.

**The test.** `CallAcrossEpochsTest`.

**The cost.** None.
