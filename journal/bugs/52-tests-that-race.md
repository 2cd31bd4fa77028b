# Bug 52: tests that raced with a busy machine

Found by the outside check of f5f98ea.

**How it showed.** `LearnersTest` and `HalfChangedTest` each failed in one of three runs on busy cores. Reading found the same sort of race in ten more places. `HalfChangedTest`'s was the system's fault, and has an entry of its own.

| where | cause | fix |
| --- | --- | --- |
| `LearnersTest`, and any test that restarts node 0 | `TestCluster.state` read the first node, whose catalog is empty until it has joined | it reads the first node that has a state |
| `LearnersTest.learnersAreNeitherWaitedForNorCounted` | it read a shard in the instant that health turned green | it waits for the first reading, which must still be whole |
| `DeletionTest` | it forgot a node that might still be listed as up | it waits until it is listed as down |
| `ReplicasTest` | three listings, in any of which a node might miss the survey | one listing, in which all are started and level |
| `ReplicationTest.aFollowerThatWasCutOffStartsNoTerm` | the others might have begun a term just before the cut | the follower may reach their term, and no further |
| `AdminTest.everyNodeKnows…`, `TakeoverTest.aFollowerThatAloneIsSlow…`, `ReplicationTest.aFollowerThatDoesNotApply…` | they assert what holds only while nothing else fails, and nodes rightly take a stall of the JVM or the disk for a fault | `Stalls` watches the machine with a thread of its own. Such an assertion is let off, aloud, only if that thread was stalled for long enough to explain it |
| `FaultCheckTest` (found later, seed 751463696) | the check's analysts connected while the first fault was being dealt, and a failure to connect ended the run | they connect before the run begins |

**Test.** These are tests. Only the first and the last race were seen to happen.

**Cost.** None to the product. No limit, workload or seed changed.

**Attacked.** Someone else read each change. All are as strict as before, except that a test which `Stalls` let off was counted as passed. It now ends as skipped, after its other
assertions, so CI lists it. A stall at any earlier time in that test still lets it off.
