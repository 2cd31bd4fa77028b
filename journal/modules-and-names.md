# Modules, names, and the end of Calcite

A review of c8af770, by someone who read it as a newcomer, found good lines and a private language. In 69,000 words of documents,
*semi-join*, *point-in-time reader*, *build side* and *dynamic filter* never occurred. One module, `join`, held the planner, the
operators, the fan-out and the incremental views, with 22 loose files at its root. Planning was split between it and `sql`.

Three commits changed that, before any other work on the engine began. None was meant to change an answer or a plan.

## Calcite

Calcite ran eight rules on expressions that were hidden from it ([planner.md](planner.md)). It stayed because other rules were
"there to be taken", and none ever was. The choice was to give it real work, such as ordering joins, or to remove it.

Ordering joins needs our statistics and our costs, which are those of pushing keys, and it would still not be allowed to see a value.
So it went. `PredicatePushdown` does the work of the eight rules in one pass from the top, on variables, where a condition needs no
renumbering as it moves. We did not build the other design.

| | with Calcite | without |
| --- | --- | --- |
| lines in the package that plans | 1,270 | 1,073 |
| jars of a node | 90 | 54 |

Every golden plan came out the same, to the letter, at the first try. So did the answers to 1,000 random joins, sqllogictest, TPC-H and
the handwritten cases, against PostgreSQL. We had guessed that the bridge was "probably as long as the eight rules would have been". It was longer.

Two things differ on purpose, and no golden plan shows either. A condition in the `ON` of an anti join that reads only the right side now
sinks into that side. And where conditions from `ON` and from above meet in one scan, those from `ON` come first, as they may be guards.

## Modules

`plan`, `exec` and `view` replace `join`. `plan` also takes the rewriting of subqueries and the pushdown from `sql`, so every rewrite that
needs no rows is in one module. `EarlyAggregate` looks at the rows of a build side, so it is in `exec`. `tools` takes `load`, `backup` and
`restore` from `harness`, with the REST client.

The demo stays in `harness`. It is the benchmark's data, writers and local cluster with a little printing, and moving it would have
moved half of the harness too.

## Names

Older entries in this journal keep the words of their time. This table translates them.

| then | now |
| --- | --- |
| copy; `GroupCopy`, `RaftCopy`, `KeptCopy`, `Keeper` | replica; `GroupReplica`, `RaftReplica`, `ManagedReplica`, `ReplicaManager` |
| doubtful, `Gate`; roll call, pledge, `Merit` | recovering, `RecoveryGate`; recovery election, promise, `LogPosition` |
| `Steward`, `Calm`, `Ration`, `Trailing` | `Reconfigurer`, `Cooldown`, `ReplicationLimit`, `ReconfigurationLimit` |
| `Bulletin`, `Editions`, `News`, `Census` | `MetadataBlob`, `StateHistory`, `StateUpdate`, `StatusCollector` |
| `Outlet`, `Trickle` | `ChannelWriter`, `StreamingCall` |
| tail, `Supersessions`, `Endings`, `Settled` | memtable, `EndVersions`, `EndVersionLog`, `LiveRows` |
| bundle, lane; `Shelf`, `Wishes` | projection scope, partition; `OffHeapCache`, `WarmSet` |
| `Strategy`, `Flow` | `PhysicalPlan`, `Pipeline` |
| driving side, `Table`, `Filling` | build side, `BuildSide`, `HashBuilder` |
| `Demand`, `key_travel`; `Sieve`, strangers | `DynamicFilter`, `dynamic_filter_mode`; `BloomPredicate`, false positives |
| `Shortlist`, `Excerpts` | `TopNPushdown`, `SampleCache` |
| divided join, share, stint; `share_rows` | partitioned join, task, chunk; `task_rows` |
| `FanOut`, `Dispatcher`, `Part`, `Assignment` | `Exchange`, `ExchangeManager`, `Split`, `ReplicaSelector` |
| `Peers`, `Pace`, `Usual`, `Trials`, `Turnstile` | `WorkerHealth`, `LatencyTracker`, `Ewma`, `ShadowTraffic`, `SerialExecutor` |
| a later `Pace`, of the whole cluster; `QUICK`, `SPARING` | `Timings`; `DEFAULT`, `SMALL_NODES` |
| `Kept`, `Keepers` | `FragmentCache`, `FragmentHolders` |
| wind down, frugal, barren | drain, low memory, empty |
| reuse, `Answer`, `Feed`, `Stretch`, `Leaders`; `reuse_memory` | incremental view, `MaterializedView`, `Changefeed`, `Delta`, `TopNView`; `view_memory` |
| `Door`, `Conversation`, `Watch`, `Rehearsal` | `Authenticator`, `PgConnection`, `CancellationToken`, `QueryReplay` |

*Replica* now means any of a shard's copies, the leader's too. `number_of_replicas` still counts those beyond the first, as it does in
OpenSearch, so an index with `number_of_replicas` of 2 has three. A shard's `Part` stays, since ClickHouse has the same word for the same
thing, and so does a pipeline's `Step`.

The renaming was done by a throwaway script that resolved each class by its imports and replaced words inside identifiers and comments,
so that it could be run again on top of the fixes that were landing meanwhile. Its risk was two names becoming one, where a local
variable would silently hide a field. It listed every such meeting, and each was read.

Two things went wrong all the same. It took *copy* for a noun everywhere, so seven places in the documents said such things as "`\replica`" for psql's
`\copy`, until we read its changes word by word. And writing a second entry point for `tools` dropped the refusal of URLs as paths, which had landed
meanwhile. `BackupTest` caught that.

## Two more modules, after 09c368c4

A second join kernel has to stand beside the first and be timed against it, and the join index was 12,000 lines inside `shard`. It is now `joinindex`, behind `JoinIndexProvider`, and only `server` names it.
`numbering` stays in `shard`, since its epochs are in the log and in commits. `net.state` named nothing else of `net`, and became `metadata`. About 25 types and as many members of `shard` and `cluster.data` had to become public.

The tests that read projections moved too. They keep their package, to use the store's fixtures, which `shard` shares as a test jar. Those fixtures find a provider through `ServiceLoader`, so the tests that stayed run without join indices.
To pass a provider to each fixture would have touched some forty constructors for the same result.

The split of `repro/` had one trap. Once `lib` is a package, `from lib import *` also gives its submodules, and the module `verdict` would have replaced the function `verdict`. `__all__` prevents that.
The script missed eight imports that were spelled as `__import__("rolling_upgrade")`.

| then | now |
| --- | --- |
| `net.state`; `shard.slab`, `shard.projection` | `metadata`; `joinindex.slab`, `joinindex.build` |
| `Catalog` | `MetadataView` |
| a projection's `Keeper`, `Learner` and `Demand`; a numbering's `Demand` | `ProjectionMaintainer`, `KeyTranslator`, `ProjectionDemand`; `SortOrderDemand` |
| a numbering's `Spelling`, `Spellers` | `KeysByNumber`, `KeyLookupService` |
| `Twins`, `Wishes` | `ReplicaWarmer`, `WarmHints` |
| the two `Lineage`s | `LogLineage`, `ColumnLineage` |
| `Asker`, `Vigil`, `Interregnum` | `ClientPresence`, `PauseCheck`, `ElectionWait` |
| `Throng`, `Unrest`, `Turnstile` | `RefusedNodes`, `MassSilence`, `HistoryChangeLock` |
