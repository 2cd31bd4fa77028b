# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells what was true when it was
written, and [docs/](../docs/architecture.md) tells what is true now. Older entries use older names, which [this table](modules-and-names.md#names) translates.
Where a later entry reversed part of an earlier one, the list says so.

## The cut and its readers

- [The cut](cut.md). *Partly reversed: the hold is capped in [slow-nodes](slow-nodes.md).*
- [Readers as of a number](readers-as-of-a-number.md)
- [Slow nodes and broken links](slow-nodes.md). *Partly reversed: its view of peers was merged with the others in [peer-health](peer-health.md).*
- [A thousand nodes, apart from their queries](control-plane.md)

## Replication and recovery

- [Replication, and how many shards share a log](replication-and-grouping.md). *Partly reversed: a group for each node gave way to [replica-sets](replica-sets.md).*
- [Ratis over our transport](ratis.md)
- [Returning with a doubtful disk](doubtful-disk.md)
- [Resending a write whose leader fell silent](resending-writes.md)
- [Group commit](group-commit.md)
- [Floods of writes](write-floods.md)
- [Sustained writes](sustained-writes.md)
- [Placing, moving and rebuilding copies](placement.md). *Partly reversed: the ring gave way to [replica-sets](replica-sets.md).*
- [Sets of three nodes, and how many groups](replica-sets.md)
- [More replicas, as learners](learners.md)
- [Splitting a group](splitting-groups.md). *A design only: not built.*
- [Forming a cluster](forming-a-cluster.md)
- [Deleting an index](deleting-an-index.md)
- [Files that rot while a node runs](rotting-files.md)
- [Stopping and starting with many shard copies](many-copies.md). *Partly reversed: checkpoints were then paced in [recovery-under-load](recovery-under-load.md).*
- [Recovery under load](recovery-under-load.md)
- [Tagged encodings](tagged-encodings.md)

## Shards

- [Column scans](column-scans.md)
- [Fields that are mapped late](late-fields.md)
- [What a light join costs](join-cpu.md). *Partly reversed: its projections were replaced in [node-projection](node-projection.md).*
- [Ten times the data, and shards of real size](real-size.md). *Partly reversed: its projections and dictionaries were replaced in [node-projection](node-projection.md).*
- [One projection for all of a node's shards](node-projection.md)

## Planning and joining

- [The planner](planner.md). *Partly reversed: Calcite was removed in [modules-and-names](modules-and-names.md).*
- [Which side drives, and what runs where](join-strategy.md)
- [Key explosion](key-explosion.md)
- [The first rows of a join](top-k.md)
- [Joins that do not fit](big-joins.md). *Partly reversed: its queues were mostly replaced in [scheduler](scheduler.md).*
- [Exports of a large join](exports.md)
- [Other schemas, other skews, other SQL](other-workloads.md)
- [Reuse across cuts](reuse-across-cuts.md). *Partly reversed: askers stopped waiting for builds in [views-in-the-background](views-in-the-background.md).*
- [Views in the background](views-in-the-background.md)

## Running queries

- [Each row once, whichever copy gives it](scan-failover.md)
- [A tree for scans](query-tree.md)
- [One exchange](one-exchange.md)
- [The tail](tail-latency.md). *Partly reversed: its pings were replaced in [peer-health](peer-health.md).*
- [One view of a peer's health](peer-health.md)
- [Light joins: the fixed cost, and what happens near saturation](light-joins.md). *Partly reversed: its pacer was replaced in [scheduler](scheduler.md).*
- [One scheduler, and admission at the door](scheduler.md)
- [Batches bounded in bytes](bounded-batches.md). *Partly reversed: its budgets got a parent in [memory-pool](memory-pool.md).*
- [One memory pool, and idle cursors](memory-pool.md)
- [Pauses, memory and the cost of writes](pauses.md)
- [Cold start](cold-start.md). *Partly reversed: the drill was deleted in [warming-up](warming-up.md).*
- [Warming up](warming-up.md)

## Clients and operations

- [Client connections: a thread each, on top of Netty](client-connections.md)
- [The system catalog](catalog.md)
- [Time zones](time-zones.md)
- [The console](console.md)
- [Backup, and loading files](backup.md)
- [Security](security.md)

## Testing, measuring, and the code itself

- [A benchmark that checks its answers](benchmark.md)
- [The baseline](baseline.md)
- [Timings against the baseline and the peers](first-timings.md)
- [Testing SQL against PostgreSQL](differential-testing.md)
- [The fault check](fault-check.md)
- [Planting bugs without shipping them](planted-bugs.md)
- [Attacking the protocols by reading them](protocol-review.md)
- [Fuzzing what reads the network](fuzzing.md)
- [How long the tests take](test-time.md)
- [Modules, names, and the end of Calcite](modules-and-names.md)
