# Tests that took a leader for granted

Found by a model's runs of the tests in a JVM that was stopped for up to 2 to 4 s, every 2 to 8 s on average.

**How it showed.** Seven cases on real Ratis failed, in `MembershipTest`, `MoveTest`, `StaleDiskTest` and `ReplicationTest`. Four on whole nodes did, in `AcceptedLossTest`, `AdminTest` and `RecoveryTest`. None lost a write or gave a wrong answer.

**The cause.** A stall longer than the election timeout rightly ends a leadership, and these tests counted on its lasting.

| where | fix |
| --- | --- |
| changes of members in `MembershipTest`, `LearnerTest` and `StaleDiskTest` | they ask again, but only if the leader has lost its term and a stall was measured. `HalfChangedTest`, which asked again after any failure, does the same. A new case holds that a change takes one call and ends no term |
| three cases that expect one leader's refusal | an election timeout of 6 s, and no takeovers |
| the bytes sent to a follower that applies nothing | the same limit, in each term, as each leader has its own allowance. That follower cannot be elected. A new term without a stall still fails the case |
| `TestCluster.rejoin` | it checks the advice and asks again after a measured stall and one refusal only: that the other history has no leader |
| `VacancyTest` and `AbdicationTest`, which were skipped after a stall | an election timeout of 15 s, and the vacancy's question does not time out. They are always judged. How soon each thing happens is asserted apart, unless a stall was measured |

Two checks became stricter. `DiscretionTest` allows one delete after a revocation, however long it takes. The harness's `Flood` measures the capacity again after every flood, and not only after the first three.

A second model checked these changes by reading. It asked for the measured stalls, and had one longer timeout in `ReplicationTest` taken back.

**The test.** With five bugs planted in `HandOver`, `Vacancy`, `Membership` and `ApplyBacklog`, the five changed cases that guard them failed. Under stalls, `VacancyTest` and `AbdicationTest` passed six runs with no skip.

**Tried in vain.** A timeout of 15 s for changes of members. Every addition failed with `NOPROGRESS`, seemingly because Ratis starts a newcomer as silent for its longest election timeout, and gives up on it at 15 s.

**Cost.** None to the product. The cases with long timeouts each wait some seconds more.

## Fresh seeds

None failed, so none was changed. Failures rarer than these runs can show are not ruled out.

| test | runs | least coverage seen | needed |
| --- | --- | --- | --- |
| `TopGroupsTest`, first groups | 4, of 9 cases | 32 | 1 |
| `TopGroupsTest`, large sums | 85 | 2 | 1 |
| `LoopsTest` | 8 | 52 | 28 |
| `ConcurrentNumberingTest` | 3 | 207 | 4 |
| `JoinIndexPropertyTest`, random projections | 3, of 2 seeds | 58 | 10 |
| `ProjectionPropertyTest`, likewise | 3, of 2 seeds | 168 | 20 |
| `StrainedTest`, mixed | 1 | 62 | 1 |
| `PlacementPlannerTest` | 115, and 8,746 of eight small cases | | |
| `ValuesTest` | 34 | | |
| `PgProtocolTest`, random messages | 329 | | |

## What is left

- A deletion that waits out a lease needs 10.5 s within one term of the metadata, and its call waits 20 s. Repeated elections failed that call in `RecoveryTest` and `AcceptedLossTest`.
- `MembershipTest.aLoneReplicaMoves…` needs 3 s of writes without a failure, within 20 s. It once got none, with a stall every 3 s.
- Once, in `AcceptedLossTest`, repeated calls of `accept-metadata-loss` ended in "the metadata has a leader". Probably an earlier call took effect and then failed. Six more runs did not show it.
- Once, in `AdminTest`, an index did not open within two minutes of `accept-data-loss`. By reading only: a pause makes the metadata's lone voter step down, `DoubtfulGroups` then doubts the groups that the override has just made, and they wait for the lost nodes or a second override. It did not show again.
- `TakeoverTest`, `AdminTest` and one case of `ReplicationTest` are still skipped after a measured stall.
