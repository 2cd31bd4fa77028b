# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells what was true when it was
written, and [docs/](../docs/README.md) tells what is true now. Older entries use older names, which [this table](modules-and-names.md#names) translates.
Where a later entry reversed part of an earlier one, the list says so.

## Start here

Read [the tour of the code](../docs/architecture.md) first. These entries then explain most of the design:

1. [The cut](cut.md): how shards that never talk to one another are read as of one instant.
2. [Readers as of a number](readers-as-of-a-number.md): how any replica serves that instant.
3. [Which side drives](join-strategy.md) and [key explosion](key-explosion.md): how a join sends its keys, and what it does with too many.
4. [Joins by numbers](join-index-engine.md): the join index, which makes that fast at real size.
5. [One exchange](one-exchange.md): why a node's death neither loses a row nor repeats one.
6. [Returning with a doubtful disk](doubtful-disk.md): what Raft alone does not promise.
7. [A benchmark that checks its answers](benchmark.md): how the figures are measured.

Every entry is listed below by subject, with the earlier or more basic ones first. Bugs have [an index of their own](bugs/README.md), by the rule that each broke.

## The cut and its readers

- [The cut](cut.md). *Partly reversed: brackets and the hold gave way to [gates](gates.md).*
- [Gates: a cut that rests on no clock](gates.md)
- [Readers as of a number](readers-as-of-a-number.md)
- [A second clock](second-clock.md)
- [One message a cut on each edge](one-beat-a-cut.md). *Partly reversed: with [gates](gates.md) a cut takes two.*
- [Several queries at one cut, and a cut by its id](cuts-by-id.md)
- [Named cuts](named-cuts.md)
- [Joins by numbers at a named cut](joins-at-named-cuts.md)
- [An alias is resolved as of the cut](aliases-at-the-cut.md)

## Planning a join

- [The planner](planner.md). *Partly reversed: Calcite was removed in [modules-and-names](modules-and-names.md).*
- [Which side drives, and what runs where](join-strategy.md). *Partly reversed: joins are now [ordered by cost](join-order.md).*
- [The order of joins](join-order.md)
- [Key explosion](key-explosion.md). *Partly reversed: stored keywords now travel [as numbers](keys-as-numbers.md).*
- [One contract for the ways to join](join-methods.md)
- [The first rows of a join](top-k.md)
- [Where a join runs among hundreds of small workers](many-small-workers.md)
- [Joins that do not fit](big-joins.md). *Partly reversed: its queues were mostly replaced in [scheduler](scheduler.md).*
- [Star joins, and semi and anti joins, at real size](star-joins.md)
- [Exports of a large join](exports.md)
- [Rows as bytes](rows-as-bytes.md)
- [Joins that lost their key to a function or a subquery](joins-without-keys.md)
- [Cliffs](cliffs.md)
- [Totals over an outer or anti join, by subtraction](totals-by-subtraction.md)
- [Few groups, many rows](few-groups.md)
- [A narrow window against many keys](narrow-windows.md)
- [Aggregates that fell off the fast path](aggregates-in-two-steps.md)
- [Many groups](many-groups.md)
- [Reuse across cuts](reuse-across-cuts.md). *Partly reversed: askers stopped waiting for builds in [views-in-the-background](views-in-the-background.md).*
- [Views in the background](views-in-the-background.md)
- [Deleting the views](deleting-views.md). *Reverses the two above.*

## From column scans to the join index

- [Column scans](column-scans.md)
- [What a light join costs](join-cpu.md). *Partly reversed: its projections were replaced in [node-projection](node-projection.md).*
- [Ten times the data, and shards of real size](real-size.md). *Partly reversed: its projections and dictionaries were replaced in [node-projection](node-projection.md).*
- [One projection for all of a node's shards](node-projection.md). *Partly reversed: its layout was replaced in [join-index-layout](join-index-layout.md).*
- [Keys as numbers](keys-as-numbers.md). *Reversed: [shards number their keys](join-index-engine.md), and nothing is translated.*
- [Fitting 250 million orders into 32 GB](fitting-a-node.md)
- [Fifty bytes a row](fifty-bytes.md)
- [Keys in a useful order](key-order.md)
- [Numbers for keys, on which replicas agree](join-index-numbers.md)
- [The join index on a worker: slabs](join-index-layout.md). *Partly reversed: slabs are no longer by origin shard.*
- [One layout for all of an origin's shards, by classes of keys](layout-by-classes.md)
- [Cheaper scans of a join index](cheaper-scans.md)
- [Running sums that had no room](sums-without-room.md)
- [One round to the selective side for each cut](class-summaries.md)
- [The rounds after the first scan of the large side](later-rounds.md)
- [Joins by numbers, in the engine](join-index-engine.md)
- [A set of keys as classes](class-sets.md)
- [A burst of changes to the small side](bursts.md)
- [Ten times the keys](ten-times-the-keys.md)
- [Who gets room for a join index](join-index-room.md)
- [Columns without room](columns-without-room.md)
- [Warming the new index before an alias moves](warming-for-an-alias.md)
- [Scanning the join index for less](join-index-scan.md)
- [Saving join indices](join-index-files.md)
- [What changes between two sets of replicas and sixteen](sixteen-sets.md)
- [A buyer with a million orders, and an export of suppliers with none](large-located-joins.md)
- [Changing a slab's epoch while joins run](changing-epochs-under-load.md)
- [The first joins after a load, and small joins by numbers](first-joins.md)

## Running queries

- [Each row once, whichever copy gives it](scan-failover.md)
- [A tree for scans](query-tree.md)
- [One exchange](one-exchange.md)
- [The tail](tail-latency.md). *Partly reversed: its pings were replaced in [peer-health](peer-health.md).*
- [Large buyers ran twice](large-buyers-ran-twice.md)
- [Twins on uneven machines](uneven-twins.md)
- [Light joins: the fixed cost, and what happens near saturation](light-joins.md). *Partly reversed: its pacer was replaced in [scheduler](scheduler.md).*
- [Prepared plans and programs](prepared-programs.md)
- [One scheduler, and admission at the door](scheduler.md)
- [A share of the cores for each team](team-shares.md)
- [A request passes one door, once](one-door.md)
- [A reload yields to dashboards](writer-shares.md)
- [Why crowded nodes fell behind](crowded-nodes.md)
- [Batches bounded in bytes](bounded-batches.md). *Partly reversed: its budgets got a parent in [memory-pool](memory-pool.md).*
- [One memory pool, and idle cursors](memory-pool.md)
- [Pauses, memory and the cost of writes](pauses.md)
- [The longest pause, and what else the collector costs](the-longest-pause.md)

## Cold starts

- [Cold start](cold-start.md). *Partly reversed: the drill was deleted in [warming-up](warming-up.md).*
- [Warming up](warming-up.md)
- [Cold nodes on a full machine](cold-nodes.md)
- [Code that was compiled too early, and the cost of a small bulk](compiled-ahead.md)

## Writes

- [Resending a write whose leader fell silent](resending-writes.md)
- [Tickets: a failed write never replaces a later one](tickets.md)
- [One door for writes](one-door-for-writes.md)
- [Group commit](group-commit.md)
- [Floods of writes](write-floods.md)
- [Sustained writes](sustained-writes.md)
- [When to checkpoint](checkpoints.md)
- [Cheaper writes](cheaper-writes.md)
- [Fewer entries, and fewer wakes for each](fewer-entries-and-wakes.md)
- [Quicker loading](quicker-loading.md)
- [Write amplification](write-amplification.md)
- [Opening early](opening-early.md). *Partly reversed: [the ports wait for the usual load](bugs/750-restart-refuses-the-usual-load.md).*
- [One gate for writes](write-gate.md)

## Documents and their storage

- [Fields that are mapped late](late-fields.md)
- [Taking in OpenSearch's indices](opensearch-indices.md). *Partly reversed: its coercions and arrays in [lossless-values](lossless-values.md).*
- [A value is kept or refused](lossless-values.md)
- [A nested field as a table](nested-tables.md)
- [Exact money](exact-money.md)
- [Updates merge by path](updates-by-path.md)
- [Two stores made one](two-stores-made-one.md)
- [Lean segments](lean-segments.md)
- [One feed of changes](the-feed.md)
- [Reshaping a live index](reshaping.md)
- [A reshape changes only what was asked](what-a-reshape-changes.md)

## Replication and placement

- [Replication, and how many shards share a log](replication-and-grouping.md). *Partly reversed: a group for each node gave way to [replica-sets](replica-sets.md).*
- [Ratis over our transport](ratis.md)
- [Placing, moving and rebuilding copies](placement.md). *Partly reversed: the ring gave way to [replica-sets](replica-sets.md).*
- [Sets of three nodes, and how many groups](replica-sets.md)
- [Keeping the sets through growth and a zone's loss](lasting-sets.md)
- [More replicas, as learners](learners.md)
- [Small indices on every coordinator](guests.md)
- [A group for each set](a-group-for-each-set.md)
- [Splitting a group](splitting-groups.md). *Built, and left out.*
- [Forming a cluster](forming-a-cluster.md)

## Failures and recovery

- [Returning with a doubtful disk](doubtful-disk.md)
- [Slow nodes and broken links](slow-nodes.md). *Partly reversed: its view of peers was merged with the others in [peer-health](peer-health.md).*
- [One view of a peer's health](peer-health.md)
- [A dead leader is replaced at once](dead-leaders.md)
- [Stopping and starting with many shard copies](many-copies.md). *Partly reversed: checkpoints were then paced in [recovery-under-load](recovery-under-load.md).*
- [Recovery under load](recovery-under-load.md)
- [Deleting an index](deleting-an-index.md). *Partly reversed: writes too came to need a lease.*
- [A lease on writes, which every forced act waits out](write-lease.md)
- [Histories of the metadata, which never merge by themselves](histories.md)
- [Starts that are in doubt](starts-in-doubt.md)
- [Files that rot while a node runs](rotting-files.md)
- [Known losses, and keeping what is sound](known-losses.md)
- [Witnesses: noticing a group that has gone back](witnesses.md)
- [Comparing replicas](comparing-replicas.md)
- [Gates, tickets and witnesses before an upgrade is finished](before-the-upgrade-is-finished.md)
- [What deletes data](what-deletes-data.md)
- [A replica's life as a pure function](replica-life.md)
- [Taking back a deleted or forgotten index](adopt.md)

## Formats and upgrades

- [Tagged encodings](tagged-encodings.md)
- [Reading format 4, and stamping it](format-5.md)
- [Rolling upgrades](rolling-upgrade.md). *Replaced by the next.*
- [Wire levels that the encoder keeps](wire-levels.md)
- [No cluster below wire level 8](one-path-for-peers.md)

## SQL and its clients

- [Testing SQL against PostgreSQL](differential-testing.md)
- [Reaching with a few rows what takes millions](turned-knobs.md)
- [Arrays, windows, grouping sets and recursion](analytic-sql.md)
- [A second run in place of more guards](second-runs.md)
- [The order of an input](input-order.md)
- [Which expression is a key of grouping sets](keys-of-grouping-sets.md)
- [Time zones](time-zones.md)
- [Letters and their case](letters.md)
- [What the groups of a regular expression capture](groups-of-a-match.md)
- [Client connections: a thread each, on top of Netty](client-connections.md)
- [Cursors, savepoints and cancelling](cursors-and-cancelling.md)
- [The system catalog](catalog.md)
- [Saved views](saved-views.md)

## The HTTP API, tools and security

- [Searches as SQL](search-as-sql.md)
- [Templates, and indices that a write creates](templates.md)
- [The console](console.md)
- [Backup, and loading files](backup.md)
- [Loading files as people save them](loading-files.md)
- [Snapshots](snapshots.md)
- [Security](security.md)
- [Roles, their limits, the audit log and monitoring](roles.md)

## Measurements at Harborline's size

- [A benchmark that checks its answers](benchmark.md)
- [The baseline](baseline.md)
- [Timings against the baseline and the peers](first-timings.md)
- [Other schemas, other skews, other SQL](other-workloads.md). *Its slow groupings and ranges were taken up in the next two.*
- [Workloads written without reading the engine](dashboard-workloads.md)
- [The wide mix](wide-mix.md)
- [Loading and checking four billion orders](full-size.md)
- [The whole with one replica, before the join index](the-whole-with-one-replica.md)
- [An eighth of Harborline, with three replicas](an-eighth-with-replicas.md)
- [An eighth, pushed by a burst and the wide mix](an-eighth-pushed.md)
- [The whole of Harborline, with three replicas](the-whole.md)
- [The whole, with the layout by classes](the-whole-by-classes.md)
- [The whole, two builds in turn](the-whole-in-turn.md)
- [A quarter of Harborline, after the fixes of memory and of returning nodes](a-quarter-after-the-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [`standard` got slower](standard-after-the-new-layout.md)
- [Where a join's time goes on the reference set-up](a-join-on-the-reference.md)

## Many nodes

- [A thousand nodes, apart from their queries](control-plane.md)
- [Many small nodes](small-nodes.md)
- [A thousand small nodes, simulated](thousand-simulated.md)
- [A thousand small nodes, with the real plans](thousand-replayed.md)
- [Delegates: one-core voters for a thousand nodes](delegates.md)
- [A rehearsal on 256 one-core machines](256-nodes.md)
- [A thousand one-core machines](1000-nodes.md)
- [Five hundred one-core machines, voters included](five-hundred-nodes.md)
- [Eighteen nodes on six cores](starved-nodes.md)

## Testing, and the code itself

- [What independent tests found after 5ab525a0](tests-after-5ab525a0.md)
- [The fault check](fault-check.md), and [earlier checks of every promise](promise-runs.md)
- [Planting bugs without shipping them](planted-bugs.md)
- [Attacking the protocols by reading them](protocol-review.md)
- [Fuzzing what reads the network](fuzzing.md)
- [How long the tests take](test-time.md)
- [A manual that a newcomer reads](manual.md)
- [Modules, names, and the end of Calcite](modules-and-names.md)
- [Merging the shelved engine](merging-the-engine.md)
- [Every reproduction, on the finished engine](every-reproduction.md)
- [The refused work](refused-work.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [Cut keys, and what analysts' tools ask first](cut-keys.md)
