# The whole of Harborline, with three replicas

## The question

It was written down before the machines were borrowed. [An eighth](an-eighth-with-replicas.md) gave each node its true share, but a join there asked two sets of replicas, and `buyer` returned an eighth of its rows. Three replicas of 4 billion orders need 48 such nodes.

1. What is p99 at 300 joins and 20,000 writes a second when each join waits for the slowest of sixteen sets, while the suppliers are renumbered?
2. What does the loss of a node cost, killed or silent?
3. How many joins a second can they bear, and how long do a restart and a rebuild take under load?

## What happened

It took 367 core-hours and one build, 8d100c71, with no change on the machines. `docs/capacity.md` had the figures as of ce44e953, before [the next run](the-whole-by-classes.md), and [these](../results/full-size.txt) are the raw lines.

1. **p99 was 136 ms.** In the first 195 s, which had the wave of renumbering, it was 144 in 178 cores. Afterwards it was 111 in 140.
2. **One node's loss does not show in the joins' p99.** On the eighth a kill gave 441 ms, but there the two twins also had half of all suppliers and writes.
3. **450 joins a second pass, and 560 do not.** At 560 the median machine was about 60% busy and the busiest 90%, so we take the slowest set for the limit. On a busy node, half of the CPU scanned slabs, and a tenth opened key sets.

Two mends came from working out sixteen sets on paper just before: [a change of epoch stopped a node's scans](changing-epochs-under-load.md), and [one coordinator did all of a large buyer's join](large-located-joins.md). The whole was not run without them, so their gain here is unknown.

The roofline is still far. The mix takes 336 CPU-ms alone, which is 21 for each set of 30 shards. A `latest` of 100 rows takes 177, and one export gives 0.86 million rows a second, where the aim is 3.

## A loss that we did not plan

While the mix ran beside an export, one machine vanished with its disk. Its owner reports that both when a machine is taken back and when it runs out of memory, and its log went with it. The other 47 had 9 GB or more available, and none died in the hour, but **we cannot rule out that the node ran out of memory.**

Its twins took its leads within two seconds. The export went on, and its answer was among those checked. After the minute's wait, seven other nodes each rebuilt one group. We then started an empty machine under its name, and the groups moved back under load.
That stood in for the rebuild that we had meant to stage.

## A whole zone is too much

Killing 16 of the 48 was not part of the aim. The other 32 then carried the equivalent of 450 joins a second, with less choice of replica and half as many clients again. The slowest machine was 91% busy.
244 joins were refused in 50 s, and p99 was back under 250 ms about a minute after the zone had started again. To bear a zone's loss, Harborline would need more machines.

## Left open

Each was seen in this run only, and has no test.

- Health was red in one sample of 58, while groups moved to the empty machine. Joins had a p99 of 1.4 s in those seconds, which were also the client's first. None failed.
- Two nodes that took a group had no room to add it to their join index, because cached columns held 2.7 GB. `_cat/projections` still named that problem after the group had left again.
- A `spend` at a named cut goes by text keys, and had not ended after 40 s. Meanwhile 14 nodes logged full collections.
- The client took 13 to 16 s to connect in the last four runs, and 2 in the first.

## Wrong guesses

- That the largest buyers would set p99. `buyer` alone has a p99 of 458 ms, but those are too few of the mix.
- That waiting for the slowest of sixteen sets would be slower than for two. The median is the eighth's.
- That there would be no disk for a rebuild. Each node has an eighth of the eighth's suppliers, which left 5.3 GiB free.
