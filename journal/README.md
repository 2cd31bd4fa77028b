# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells what was true when it was
written, and [docs/](../docs/architecture.md) tells what is true now. Older entries use older names, which [this table](modules-and-names.md#names) translates.
Where a later entry reversed part of an earlier one, the list says so.

## The cut and its readers

- [The cut](cut.md). *Partly reversed: the hold is capped in [slow-nodes](slow-nodes.md).*
- [A second clock](second-clock.md)
- [Several queries at one cut, and a cut by its id](cuts-by-id.md)
- [Named cuts](named-cuts.md)
- [Readers as of a number](readers-as-of-a-number.md)
- [Slow nodes and broken links](slow-nodes.md). *Partly reversed: its view of peers was merged with the others in [peer-health](peer-health.md).*
- [A thousand nodes, apart from their queries](control-plane.md)
- [Many small nodes](small-nodes.md)
- [A thousand small nodes, simulated](thousand-simulated.md)
- [A rehearsal on 256 one-core machines](256-nodes.md)
- [Eighteen nodes on six cores](starved-nodes.md)
- [One message a cut on each edge](one-beat-a-cut.md)
- [A dead leader is replaced at once](dead-leaders.md)

## Replication and recovery

- [Replication, and how many shards share a log](replication-and-grouping.md). *Partly reversed: a group for each node gave way to [replica-sets](replica-sets.md).*
- [Ratis over our transport](ratis.md)
- [Returning with a doubtful disk](doubtful-disk.md)
- [Resending a write whose leader fell silent](resending-writes.md)
- [Group commit](group-commit.md)
- [Floods of writes](write-floods.md)
- [Sustained writes](sustained-writes.md)
- [When to checkpoint](checkpoints.md)
- [Cheaper writes](cheaper-writes.md)
- [Quicker loading](quicker-loading.md)
- [One gate for writes](write-gate.md)
- [Placing, moving and rebuilding copies](placement.md). *Partly reversed: the ring gave way to [replica-sets](replica-sets.md).*
- [Sets of three nodes, and how many groups](replica-sets.md)
- [More replicas, as learners](learners.md)
- [Splitting a group](splitting-groups.md). *Built, and left out.*
- [Forming a cluster](forming-a-cluster.md)
- [Deleting an index](deleting-an-index.md). *Partly reversed: writes too came to need a lease.*
- [A lease on writes, which every forced act waits out](write-lease.md)
- [Histories of the metadata, which never merge by themselves](histories.md)
- [Starts that are in doubt](starts-in-doubt.md)
- [Files that rot while a node runs](rotting-files.md)
- [Stopping and starting with many shard copies](many-copies.md). *Partly reversed: checkpoints were then paced in [recovery-under-load](recovery-under-load.md).*
- [Recovery under load](recovery-under-load.md)
- [Tagged encodings](tagged-encodings.md)
- [Reading format 4, and stamping it](format-5.md)
- [Known losses, and keeping what is sound](known-losses.md)
- [Rolling upgrades](rolling-upgrade.md). *Built, and left out.*
- [Merging the shelved engine](merging-the-engine.md)
- [Loading files as people save them](loading-files.md)

## Shards

- [Column scans](column-scans.md)
- [Fields that are mapped late](late-fields.md)
- [Taking in OpenSearch's indices](opensearch-indices.md). *Partly reversed: its coercions and arrays in [lossless-values](lossless-values.md).*
- [A value is kept or refused](lossless-values.md)
- [A nested field as a table](nested-tables.md)
- [Exact money](exact-money.md)
- [An alias is resolved as of the cut](aliases-at-the-cut.md)
- [Updates merge by path](updates-by-path.md)
- [Two stores made one](two-stores-made-one.md)
- [What a light join costs](join-cpu.md). *Partly reversed: its projections were replaced in [node-projection](node-projection.md).*
- [Ten times the data, and shards of real size](real-size.md). *Partly reversed: its projections and dictionaries were replaced in [node-projection](node-projection.md).*
- [One projection for all of a node's shards](node-projection.md). *Partly reversed: its layout was replaced in [join-index-layout](join-index-layout.md).*
- [The join index on a worker: slabs](join-index-layout.md)
- [Scanning the join index for less](join-index-scan.md)
- [Saving join indices](join-index-files.md)
- [Fitting 250 million orders into 32 GB](fitting-a-node.md)
- [Fifty bytes a row](fifty-bytes.md)
- [Lean segments](lean-segments.md)
- [Keys in a useful order](key-order.md)
- [Numbers for keys, on which replicas agree](join-index-numbers.md)

## Planning and joining

- [The planner](planner.md). *Partly reversed: Calcite was removed in [modules-and-names](modules-and-names.md).*
- [Which side drives, and what runs where](join-strategy.md). *Partly reversed: joins are now [ordered by cost](join-order.md).*
- [The order of joins](join-order.md)
- [Key explosion](key-explosion.md). *Partly reversed: stored keywords now travel [as numbers](keys-as-numbers.md).*
- [Joins by numbers, in the engine](join-index-engine.md)
- [What changes between two sets of replicas and sixteen](sixteen-sets.md)
- [Keys as numbers](keys-as-numbers.md). *Reversed: [shards number their keys](join-index-engine.md), and nothing is translated.*
- [The first rows of a join](top-k.md)
- [Joins that do not fit](big-joins.md). *Partly reversed: its queues were mostly replaced in [scheduler](scheduler.md).*
- [Star joins, and semi and anti joins, at real size](star-joins.md)
- [Exports of a large join](exports.md)
- [Other schemas, other skews, other SQL](other-workloads.md). *Its slow groupings and ranges were taken up in the next two.*
- [Cliffs](cliffs.md)
- [Many groups](many-groups.md)
- [Workloads written without reading the engine](dashboard-workloads.md)
- [Reuse across cuts](reuse-across-cuts.md). *Partly reversed: askers stopped waiting for builds in [views-in-the-background](views-in-the-background.md).*
- [Views in the background](views-in-the-background.md)
- [Deleting the views](deleting-views.md). *Reverses the two above.*

## Running queries

- [Each row once, whichever copy gives it](scan-failover.md)
- [A tree for scans](query-tree.md)
- [One exchange](one-exchange.md)
- [The tail](tail-latency.md). *Partly reversed: its pings were replaced in [peer-health](peer-health.md).*
- [One view of a peer's health](peer-health.md)
- [Light joins: the fixed cost, and what happens near saturation](light-joins.md). *Partly reversed: its pacer was replaced in [scheduler](scheduler.md).*
- [One scheduler, and admission at the door](scheduler.md)
- [Why crowded nodes fell behind](crowded-nodes.md)
- [Batches bounded in bytes](bounded-batches.md). *Partly reversed: its budgets got a parent in [memory-pool](memory-pool.md).*
- [One memory pool, and idle cursors](memory-pool.md)
- [Pauses, memory and the cost of writes](pauses.md)
- [Cold start](cold-start.md). *Partly reversed: the drill was deleted in [warming-up](warming-up.md).*
- [Warming up](warming-up.md)
- [The whole with one replica, before the join index](the-whole-with-one-replica.md)
- [An eighth of Harborline, with three replicas](an-eighth-with-replicas.md)
- [Cold nodes on a full machine](cold-nodes.md)
- [The first joins after a load, and small joins by numbers](first-joins.md)
- [Code that was compiled too early, and the cost of a small bulk](compiled-ahead.md)

## Clients and operations

- [Client connections: a thread each, on top of Netty](client-connections.md)
- [Cursors, savepoints and cancelling](cursors-and-cancelling.md)
- [The system catalog](catalog.md)
- [Time zones](time-zones.md)
- [What the groups of a regular expression capture](groups-of-a-match.md)
- [Searches as SQL](search-as-sql.md)
- [Saved views](saved-views.md)
- [Templates, and indices that a write creates](templates.md)
- [The console](console.md)
- [Backup, and loading files](backup.md)
- [Snapshots](snapshots.md)
- [Security](security.md)
- [Roles, their limits, the audit log and monitoring](roles.md)

## Testing, measuring, and the code itself

- [A benchmark that checks its answers](benchmark.md)
- [Loading and checking four billion orders](full-size.md)
- [The baseline](baseline.md)
- [Timings against the baseline and the peers](first-timings.md)
- [Testing SQL against PostgreSQL](differential-testing.md)
- [Arrays, windows, grouping sets and recursion](analytic-sql.md)
- [The order of an input](input-order.md)
- [Which expression is a key of grouping sets](keys-of-grouping-sets.md)
- [Joins that lost their key to a function or a subquery](joins-without-keys.md)
- [The fault check](fault-check.md), and [earlier checks of every promise](promise-runs.md)
- [Planting bugs without shipping them](planted-bugs.md)
- [Attacking the protocols by reading them](protocol-review.md)
- [Fuzzing what reads the network](fuzzing.md)
- [How long the tests take](test-time.md)
- [Modules, names, and the end of Calcite](modules-and-names.md)

## Bugs

An outside check of f5f98ea found those that have numbers. Each entry says how one showed, its cause, the fix, its test and its cost. Those still open are in the README's [known issues](../README.md#known-issues).

- [What deletes data](what-deletes-data.md)
- [The refused work](refused-work.md)
- [What the fixes cost](what-the-fixes-cost.md)
- 1: [Full disks lost acknowledged writes](bug-01-full-disks.md)
- 2: [A replaced node that wakes voted beside its replacement](bug-02-woken-predecessor.md)
- 3: [Accepting a loss deleted replicas that were still opening](bug-03-override-deletes-intact-replicas.md)
- 4: [A sole seed with an old disk acknowledged writes that were lost](bug-04-sole-seed.md)
- 5: [One flipped byte dropped every later write](bug-05-flaw-in-the-last-log-file.md). *Its rest is closed in [known-losses](known-losses.md).*
- 6: [Loading a file changed values and dropped rows](bug-06-load-changes-rows.md)
- 7: [Commands acted on another cluster or folder](bug-07-commands-on-another-cluster.md)
- 8a: [Two lost disks were a silent loss](bug-08a-two-lost-disks.md). *Continued in [known-losses](known-losses.md).*
- 8b: [An accepted loss allowed writes to one disk for good](bug-08b-one-disk-after-an-accepted-loss.md)
- 8c: [Cut-off nodes take writes to an index whose deletion was forced](bug-08c-forced-deletion.md)
- 8d: [`init` could found a second cluster](bug-08d-second-cluster.md)
- 8e: [A new log file under an old name was not synced into its folder](bug-08e-unsynced-name.md)
- 9: [Two copies of one input disagreed](bug-09-copies-that-disagree.md)
- 10: [New writes hid a loss, and cached queries went on counting the lost rows](bug-10-lost-numbers-used-again.md)
- 11: [A field that the metadata forgot read as garbage when it was added again](bug-11-forgotten-field.md)
- 12: [Parts of a request were dropped in silence](bug-12-request-parts-dropped.md)
- 13: [SQL that differed from PostgreSQL in silence](bug-13-sql-differs-from-postgres.md)
- 14: [Guarded subqueries failed for rows that never reached them](bug-14-guarded-subqueries.md), and [a second run in place of more guards](second-runs.md)
- 15a: [Two accepted losses of the metadata gave the same cut ids](bug-15a-two-losses-of-metadata.md)
- 15b: [A suspended machine's cuts and lease did not age](bug-15b-suspended-machine.md). *Partly reversed in [second-clock](second-clock.md).*
- 15c: [`refresh=wait_for` gave up in silence](bug-15c-refresh-gives-up-in-silence.md)
- 16: [A client with no password ended a secured node](bug-16-strangers-requests.md)
- 17: [A deleted user, or an old password, kept its rights in a request that it had begun](bug-17-held-requests.md)
- 18: [A deleted user read and wrote on a cut-off node, with no time limit](bug-18-users-on-a-cut-off-node.md)
- 19: [Strangers stalled cuts, and could hold every connection](bug-19-strangers-connections.md)
- 20: [Values that were chosen to collide stopped writes and queries](bug-20-colliding-values.md)
- 21: [Small leaks of a secured cluster](bug-21-small-leaks.md)
- 22: [A few legal documents ended every node, and again at every start](bug-22-wide-documents-end-every-start.md)
- 23: [The warm-up repeated fatal and runaway queries](bug-23-warm-up-repeats-harm.md)
- 24: [Regular expressions were compiled outside the memory pool](bug-24-regex-memory.md)
- 25: [Statements that had timed out kept their cores](bug-25-expressions-cannot-be-stopped.md)
- 26: [Planning could not be stopped, and two statements blocked it for a node](bug-26-planning-cannot-be-stopped.md)
- 27: [Ordinary writes ended nodes](bug-27-ordinary-writes-end-nodes.md)
- 28: [A few hundred idle cursors ended a node](bug-28-idle-cursors.md)
- 29: [One statement ended its coordinator](bug-29-copies-of-a-statement.md)
- 30: [What a connection kept was charged to nothing](bug-30-what-a-connection-keeps.md)
- 31: [A memtable counted its index of terms again at every write](bug-31-memtable-counted-its-index-again.md)
- 32: [Some memory was charged to nothing](bug-32-memory-charged-to-nothing.md)
- 33: [One node's death during a move left a group with no leader](bug-33-one-death-during-a-move.md)
- 34: [Removing a voter cost the metadata its majority](bug-34-metadata-loses-its-majority.md)
- 35: [A refused twin left the real node unreachable](bug-35-twin-steals-address.md)
- 36: [A group could not change its voters again in that term](bug-36-voters-never-change-again.md)
- 37: [Accepting the metadata's loss could half succeed](bug-37-metadata-loss-half-accepted.md)
- 38: [Voters that all restarted at new addresses never elected a leader](bug-38-new-addresses.md)
- 39: [One broken link kept a new index from opening](bug-39-one-broken-link-blocks-elections.md)
- 40: [One node's bad disk stopped cuts and writes](bug-40-bad-disk.md)
- 41: [A slow node with a shard that has no replicas stopped every index's cuts](bug-41-slow-lone-shard.md)
- 42: [Packet loss at one node aged cuts](bug-42-lossy-node.md)
- 43: [Floods of writes that went round the door](bug-43-floods-of-writes.md)
- 44: [Cold nodes refuse, or begin late, a load that they bore before](bug-44-cold-nodes.md)
- 45: [Replicas dropped cuts that queries still needed](bug-45-held-cut-lost.md)
- 46: [Two distant sites got no cuts](bug-46-distant-sites.md)
- 47: [A dead node's slow name stalled the others](bug-47-slow-name-lookup.md)
- 48: [Supported requests failed](bug-48-supported-requests-fail.md)
- 49: [1,000 processes never opened an index of 480 groups](bug-49-large-index-never-opened.md)
- 50: [Failures that the journal admitted, and nobody had staged](bug-50-admitted-limits.md)
- 50: [A replica that could answer but not call blocked an election](bug-50-candidate-that-cannot-call.md)
- 50: [The index out of bounds in a divided join](bug-50-divided-join.md)
- 50: [A lost request waited 15 s](bug-50-lost-request.md)
- 50: [Replicas that were all overloaded failed queries as if they were lost](bug-50-overloaded-replicas.md)
- 50: [A query that had begun to stream failed if its own node was paused](bug-50-paused-streaming-query.md)
- 51: [A test of the metadata's blob failed now and then](bug-51-test-of-the-metadata-blob.md)
- 52: [A report failed a replica whose Ratis was closing itself](bug-52-report-while-ratis-closes.md)
- 52: [Tests that raced with a busy machine](bug-52-tests-that-race.md)
- 53: [CI checked less than it seemed to](bug-53-ci-checked-less.md)
- 54: [One relay's fault stopped cuts for as long as it lasted](bug-54-bad-relay-stops-cuts.md)
- 55: [Writes never avoided a slow relay](bug-55-slow-relay-of-writes.md)
- 56: [A write that took long to send was never acknowledged](bug-56-large-relayed-write.md)
- 57: [A node forgot its way round a broken link](bug-57-way-round-forgotten.md)
- 58: [Waiting for a refresh skipped the nodes below a relay that had just died](bug-58-refresh-skips-a-dead-relays-nodes.md)
- 59: [Near capacity, a returning node gets other nodes' queries refused](bug-59-returning-node-near-capacity.md)
- new: [An aggregate over a `WITH` query was taken for an outer query's](bug-new-aggregate-over-with-query.md)
- new: [`= ANY (ARRAY[…])` was typed like `IN`](bug-new-array-typed-like-a-list.md)
- new: [`backup` waited for ever for a node that hung](bug-new-backup-waits-for-ever.md)
- new: [`count(j.*)` over a join with an alias was short](bug-new-count-of-an-aliased-join.md)
- new: [A `real` or `char(n)` parameter was taken for a double or a text](bug-new-declared-parameters.md)
- new: [A brief disk error left a replica closed for good](bug-new-disk-error-wedges-replica.md)
- new: [asyncpg could not connect](bug-new-encoding-in-quotes.md)
- new: [A new field failed the queries that were under way](bug-new-field-fails-queries-under-way.md)
- new: [A wide mapping in many shards ended a node](bug-new-fields-of-many-shards.md)
- new: [Metadata that had lost entries made nodes delete the only copies](bug-new-forgotten-replicas.md)
- new: [An empty group took the place of one whose start the metadata had forgotten](bug-new-forgotten-start.md)
- new: [A former voter could become a second leader](bug-new-former-voter-elected.md)
- new: [One failed deletion of a log file left an index red](bug-new-gap-among-spare-log-files.md)
- new: [Voters that `accept-metadata-loss` gave up acknowledge changes that are then undone](bug-new-given-up-metadata-voters.md)
- new: [A new index waited for a node whose disk hung](bug-new-index-waits-for-hung-disk.md)
- new: [After a new field, a JDBC connection failed `SELECT *` for good](bug-new-jdbc-statement-fails-for-good.md)
- new: [`cluster stop` missed the nodes of a start that was killed](bug-new-killed-start.md)
- new: [An override that was paused dropped writes that came after it](bug-new-late-force.md)
- new: [Cuts age while leads are handed back](bug-new-leads-handed-back.md)
- new: [`load` stopped if a node died while its index opened](bug-new-load-stops-as-index-opens.md)
- new: [Half an hour at full load was called void](bug-new-long-run-was-void.md)
- new: [A node that was given up woke and acknowledged writes](bug-new-loss-notices.md)
- new: [After a takeover that was lost, the winner trusted the slow leader](bug-new-lost-takeover.md)
- new: [`accept-metadata-loss` can bring back a deleted user](bug-new-metadata-loss-brings-back-user.md)
- new: [A growing cluster forgot an index that had three replicas](bug-new-metadata-on-one-disk.md)
- new: [A flood of reads of a middling document ended its leader](bug-new-narrow-reads.md)
- new: [A new index held up every cut](bug-new-new-index-holds-up-cuts.md)
- new: [An object that was joined to text gave its number](bug-new-object-names-in-text.md)
- new: [One large document stalled its group](bug-new-one-large-document-stalls-its-group.md)
- new: [Cuts aged beside a disk with passing errors](bug-new-passing-disk-errors.md)
- new: [A node that missed one survey looked drained](bug-new-paused-node-looks-drained.md)
- new: [Plans, explanations and errors were far larger than their statements](bug-new-plans-larger-than-statements.md)
- new: [Many reads of one wide document ended nodes](bug-new-reads-of-a-wide-document.md)
- new: [A query could be refused memory while idle cursors still held it](bug-new-room-taken-by-a-rival.md)
- new: [A leader's rotten file destroyed its follower's sound state](bug-new-rotten-snapshot.md)
- new: [A scan never ended while most nodes were late or silent](bug-new-scan-among-silent-nodes.md)
- new: [Busy nodes kept losing their way round a broken link](bug-new-silent-link.md)
- new: [Nodes were slow to find the metadata's next leader](bug-new-silent-metadata-leader.md)
- new: [A node whose disk hung took over 15 s to stop](bug-new-slow-stop-on-hung-disk.md)
- new: [A wiped replica was told by a snapshot that it was the only voter](bug-new-snapshot-says-alone.md)
- new: [One node's stalled log stopped all SQL](bug-new-stalled-log.md)
- new: [A client that read steadily lost its reply](bug-new-steady-reader-dropped.md)
- new: [A subquery in a list after `IN` had no say in the list's type](bug-new-subquery-in-a-list.md)
- new: [One lost disk could lose writes while two voters became three](bug-new-third-voter-unheard-of.md)
- new: [A join on many keys ended its node](bug-new-wide-self-join.md)
- new: [A node that was paused answered without a field that had been added](bug-new-woken-node-misses-field.md)
