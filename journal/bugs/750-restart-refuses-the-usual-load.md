# After a restart of all nodes, the usual load was refused (750)

**Who found it.** A model's independent run of the brief's load beside faults, at 5ab525a0: 55 to 711 queries failed in 4 of 7 runs. The errors that were kept began with 53000, some 6 s after the cluster was green.

**How it showed here.** `restart_of_all_nodes_refuses_the_usual_load.py`, on four busy cores, at 30% of the capacity: 131 of 1,641 queries failed, from the ninth second on. At 55%, 952 of 2,976 did.

**The causes,** by reading. The simulation shows the second and third.

1. The ports [opened early](../opening-early.md), at the replay's first answer, when a node could not yet carry its clients. They piled up, and a backlog of over 8 s counts as a flood.
2. `UsualLoad` took the replay's queries for clients'. They started its 20 s of grace, and taught it their own rate. When the grace ended, the real load looked like a flood.
3. After those 20 s its slow count had reached only 63% of a steady rate, so even a load that was there from the start could look unusual.

**The fix.** The ports open early only once the replay answers twice as many queries in a second as the node had before, and otherwise at its end. The replay's queries are not counted, and the slow count is corrected for its age.
For two minutes after a return, the rate that the node had saved is usual, whenever its clients come back. A heavy query is covered only if its shape was saved too.

**Wrong guess: the compiler's flag.** A node that has run before never had it.

**Tests.** Four cases of `RecoveryBacklogTest` failed before, and `OpeningTest.theyOpenOnlyOnce…` has the new rule. The script said `ok` in both runs, with no answer slower than 0.4 s.
Its capacity is measured anew each time, and the machine was slower then: those runs had 19 and 31 joins a second, and the failing one 55. The run on 32 cores that found the bug was not repeated.

**The cost.** After a restart of all nodes the ports may open later, for writers too, by at most the replay's 20 s. Here the cluster was green after 21 and 23 s, against 18 and 19.
Within two minutes of a return, a flood of one saved heavy shape that stays within the earlier count of queries is noticed only by its backlog, after 8 s.
