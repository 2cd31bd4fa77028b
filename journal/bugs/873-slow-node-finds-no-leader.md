# A node with a round trip of over 2 s never finds a group's leader (873, open)

Found by a model's independent test. This is its report.

**Promise.** B5 (a slow node costs time) and W12 (503 is for writes that cannot be saved), W19. P6 itself speaks only of the other nodes. It also refutes 753's entry, by which a sender of up to 3.9 s gets its writes in.

**What happens.** One follower has a round trip of 2.4 s, and has not written to the index before. A lone small write through it gets 503 "it has no leader" after 20 s, while the leader is sound. That went on for all 88 s of a probe.

**Cause** (read). `LeaderCache.POLL_TIMEOUT` is a fixed 2 s, and a later answer is dropped. A node that already knows the leader never needs the poll. By the code the same follows each change of the leader, which was not run.

**Runs** (`slow_node_never_finds_a_leader.py`). 1 of 1 failed, and 25 of 25 writes in three more runs of the same staging beside counts. Control (one write before the node turned slow): 201.

**5ab525a0:** 5 of 5 got 503 in the same staging beside counts, but the reason was not recorded, and 753 alone would explain that.
