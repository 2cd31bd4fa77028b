# Beside one slow node, a write with a new field through a sound node takes up to 12.6 s (871, open)

Found by a model's independent test. This is its report.

**Promise.** P6: writes resume within 5 s. I found nothing on this wait in `known.md` or the manual.

**What happens.** One follower has a round trip of 3.4 s. Six documents, each with a new dynamic field, go through a sound node a second apart, from 10 s after the fault began. They take 6 to 12.6 s. With a round trip of 1.5 s, beside a feed, they took 3.7 to 7.3 s.

**Cause** (read, not proved). `ClusterAdmin.changeMapping` waits for `spreadToLeased`: until the slow node has confirmed the change, or a whole lease of 10 s has passed. It is not the line of tickets, since it is the same with no write through the slow node.

**Runs** (`slow_node_holds_up_new_fields.py`). 6 of 6 were late, as in three runs of earlier forms that had counts, and a feed or none. Control (a known field): 0.1 s at most.

**5ab525a0** has it too: 6 of 6, 6.3 to 11.6 s, in the form with a feed.
