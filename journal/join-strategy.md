# Which side drives, and what runs where

A plan says what a query means and nothing of how it runs. `strategy.Planner` decides that for each run, because one
prepared statement may match 30 suppliers with one parameter and 6,000 with the next.

All times here were taken on a 32-core machine that other jobs held at a load of 100 to 300. Counts of rows and bytes
can be trusted. Times are upper bounds.

## Live counts without a round trip

The options:

| way | cost | trouble |
| --- | --- | --- |
| ask every node for a count first | a third round trip on every join | it is the simplest, and half as slow again |
| remember the choice with the plan | none | wrong as soon as a parameter changes the selectivity |
| keep histograms | none at query time | says little of `match` or of two related columns, and must be kept up |
| **run the filter on a sample of this node's own shards** | no message | coarse for rare values |

Only the last was built. Documents go to shards by a hash of their id, so any shard is a fair sample of its index, and
a coordinator nearly always holds a copy of some. It samples two. A node that holds none asks for the same sample
through the ordinary scan path, with the same failover.

On `standard`:

| filter | estimate | true |
| --- | --- | --- |
| `country = 'DE' AND rating >= 4` | 1,968 | 2,002 |
| `category = … AND verified` | 816 | 591 |
| `match(name, word)` | 80 | 38 |
| `tier = …` | 6,410 | 6,680 |
| one buyer's orders since a date | 840 | 103 |

The last is out eightfold, since a sample of 4 million orders that finds nothing can say only "few". It still
loses to 60,000 suppliers, which is all that is asked of it. A wrong estimate costs time and never rows.

There are no counts of distinct keys. A join is guessed to be on a key of the smaller index, and that guess is poor for
many-to-many joins. The order of joins is the plan's; only the driving side of each is chosen here. [Other workloads](other-workloads.md)
later brought one exception, and more work for the workers.

## How far keys go

The smaller side becomes a table. Its keys become a *demand* on the other side: "rows without one of these values do
not matter". A demand passes through filters, projections, widening casts, unions, group keys and other joins, and in
an inner or semi join it crosses to the partner column. It stops at a limit, and at the side of an outer or anti join
whose rows decide what becomes of the other side's. Passing that side would in fact give the right rows, but it would
invent NULL-padded ones on the way, and an expression could fail on them.

Every join compares the real keys, so a scan may ignore any demand. That one rule covers the awkward cases. A composite
key sends each column's values. Of several lists over the cap, only the shortest is sent in batches, and the rest
as [filters](key-explosion.md). A list with a
NULL that matches NULL is not sent.

A table travels with its chains, so a worker reads off the distinct keys without hashing, in the same order on every
node. Without that order, "batch 7" would mean different keys on different copies. When the keys are document ids, each
shard is given only its own.

## Workers join only if they can then shrink the rows

If an aggregate or a limit follows, the table is broadcast and workers join, then aggregate or keep their top rows.
Otherwise only the keys go, and the coordinator joins: joining first would make the rows wider, and a hot key could
make one page of any size. A join that must know which of the *table's* rows matched always stays on the coordinator.

One run of each query on `standard` and six nodes, before scans had learned to use fewer nodes:

| query | round trips | keys | sent with the keys, all nodes | returned by that scan |
| --- | --- | --- | --- | --- |
| latest | 2 | 1,989 | 552 kB | 500 rows, 48 kB |
| spend | 2 | 1,989 | 442 kB | 300 rows, 4 kB |
| top suppliers | 2 | 587 | 111 kB | 1,253 rows, 40 kB |
| one buyer | 2 | 93 | 17 kB | 95 rows, 5 kB |
| search | 2 | 38 | 6 kB | 5 rows |
| three-way | 3 | 1,989 and 6,680 | 595 kB | 40 rows |
| idle suppliers | 2 | 6,617 | 1,195 kB | 23,878 rows, 647 kB |
| export | 2 | 1,989 | 298 kB | 97,751 rows, 4.5 MB |

So what costs bytes is now the way out, once for each node asked. `latest` sends 110 kB a node where the keys alone
are 60, for names of which it will use 100. `idle suppliers` gets back each key about four times, as text.

## Operators push

A shard pushes batches, so operators do too, and workers and coordinators run the same ones. A many-to-many join is
then a plain loop that hands on 4,096 pairs at a time, with no saved position. The price is one more virtual thread for
each query, to turn pushing into the caller's pulling. A pulling design was not built.

## Checks

`RandomPlansTest` runs 400 random plans in each of six settings against nested loops, on real shards that are ahead of
the cut. It passed at its first run, so bugs were planted. It caught keys pushed to a preserved side, key batches that
overlap by one, and a trusted hash. Two more runs (keys pushed through a limit, and a resume that is off by one) did not
end within 90 s on the loaded machine, and so show nothing.

## Not there yet

The aim is 3 CPU-ms a join. At 100 joins/s of the mix with no writes, on the loaded machine and with the compiler still
at work, scan threads took 17 CPU-ms a join and coordinators 5. In one profile of 360 samples, the shards' own scanning
was about 40% of a node, and the workers' join and aggregation 12%.

Wide columns are now fetched last [under a LIMIT](top-k.md). Next to try: answer an anti join with a bitmap over the table's keys; fill
independent tables at once. What outgrows memory is the subject of
[big joins](big-joins.md).
